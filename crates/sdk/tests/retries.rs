//! The retry rules against a mock gateway, with the responses that a proxy may give.

use std::time::{Duration, SystemTime};

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use wildgate_sdk::{Batcher, Client, DrawKind, Error, Position, Record, WriteIdentity};

const RECEIPT: &str = "200 OK\r\n\r\n{\"first_position\": 5, \"record_count\": 1, \"height\": 2}";
const ROUND_DUE: &str =
    "422 Due\r\n\r\n{\"title\": \"\", \"status\": 422, \"detail\": \"\", \"code\": \"round_due\"}";
const CLOSE: &str = "close";
const HANG: &str = "hang";
const SLOW_ROUND_DUE: &str = "slow round_due";

/// Each response is the text after `HTTP/1.0 `. The task returns the requests' texts.
async fn serve_responses(responses: &[&str]) -> (Client, JoinHandle<Vec<String>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    let responses: Vec<String> = responses.iter().map(|&response| response.into()).collect();
    let task = tokio::spawn(async move {
        let mut requests = Vec::new();
        for response in responses {
            let (mut stream, mut head) = (BufReader::new(listener.accept().await.unwrap().0), String::new());
            while stream.read_line(&mut head).await.unwrap() > 2 {}
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            (&mut stream).take(length.unwrap_or(0)).read_to_string(&mut head).await.unwrap();
            requests.push(head);
            match response.as_str() {
                CLOSE => {}
                SLOW_ROUND_DUE => {
                    tokio::time::sleep(Duration::from_millis(1_500)).await;
                    stream.write_all(format!("HTTP/1.0 {ROUND_DUE}").as_bytes()).await.unwrap();
                }
                HANG => _ = stream.read_u8().await,
                _ => stream.write_all(format!("HTTP/1.0 {response}").as_bytes()).await.unwrap(),
            }
        }
        requests
    });
    (client.with_token("write").with_instance_id("7"), task)
}

fn create_bet() -> Record {
    Record::new("bet", &1).unwrap()
}

#[tokio::test]
async fn a_resend_is_the_same_request_and_allows_late_only_after_an_unknown_result() {
    for (response, is_unknown) in [
        ("408 Request Timeout\r\n\r\n", false),
        ("429 Too Many Requests\r\nRetry-After: soon\r\n\r\n", false),
        ("503 Unavailable\r\n\r\n{\"title\": \"\", \"status\": 503, \"detail\": \"\"}", false),
        ("503 Service Unavailable\r\n\r\n[]", true),
        ("502 Bad Gateway\r\n\r\n<html>", true),
        ("504 Gateway Timeout\r\n\r\n{}", true),
        ("200 OK\r\nContent-Length: 100\r\n\r\n{", true),
        (CLOSE, true),
        (HANG, true),
    ] {
        let (client, requests) = serve_responses(&[response, RECEIPT]).await;
        let receipt = client.submit_records_with_key("café", &[create_bet()]).await.unwrap();
        assert_eq!(receipt.first_position, Position(5));
        let requests = requests.await.unwrap();
        for text in [
            "POST /v1/records ",
            "Bearer write",
            "wildgate-instance: 7",
            "wildgate-sdk",
            "idempotency-key: café",
        ] {
            assert!(requests[0].contains(text), "{requests:?}");
        }
        let path = if is_unknown { "/v1/records?allow_late=true" } else { "/v1/records" };
        let [first_age_ms, second_age_ms] =
            [0, 1].map(|index| parse_call_field(&requests[index], "age_ms=").unwrap());
        assert!(second_age_ms >= first_age_ms + 20);
        let expected = requests[0]
            .replace("/v1/records", path)
            .replace(&format!("age_ms={first_age_ms}"), &format!("age_ms={second_age_ms}"));
        let is_retry_age = |line: &&str| line.starts_with("wildgate-retry-age:");
        let (age_lines, other_lines): (Vec<_>, Vec<_>) =
            requests[1].split_inclusive('\n').partition(is_retry_age);
        assert_eq!(
            (age_lines.len(), other_lines.concat()),
            (is_unknown.into(), expected),
            "after {response:?}"
        );
    }
}

#[tokio::test]
async fn current_instance_is_only_one_that_the_latest_success_has_named() {
    let named_receipt = RECEIPT.replacen("\r\n", "\r\nWildgate-Instance: old\r\n", 1);
    for (response, is_named) in [("400 Wrong\r\n\r\n", true), (RECEIPT, false)] {
        let (server_client, requests) = serve_responses(&[&named_receipt, response, RECEIPT]).await;
        let client = Client::new(server_client.get_url()).unwrap();
        client.submit_records(&[create_bet()]).await.unwrap();
        assert_eq!(client.submit_records(&[create_bet()]).await.is_err(), is_named);
        client.with_current_instance().submit_records(&[create_bet()]).await.unwrap();
        assert_eq!(requests.await.unwrap()[2].contains("wildgate-instance: old"), is_named);
    }
}

fn parse_call_field(request: &str, prefix: &str) -> Option<u64> {
    request.split_once(prefix)?.1.split([',', '\r']).next()?.parse().ok()
}

async fn serve_gateways(first: &[&str], second: &[&str]) -> (Client, [JoinHandle<Vec<String>>; 2]) {
    let ((client, first), (other, second)) = (serve_responses(first).await, serve_responses(second).await);
    let urls = [format!("{}/", client.get_url()), other.get_url().to_owned()];
    (client.with_gateway_urls(&urls).unwrap().with_retry_timeout(Duration::from_secs(30)), [first, second])
}

#[tokio::test]
async fn a_write_fails_over_at_once_and_later_calls_stay() {
    for failure in [CLOSE, "503 Unavailable\r\nRetry-After: 60\r\n\r\n", "504 Timeout\r\n\r\n"] {
        let (client, [_, second]) =
            serve_gateways(&[failure, "400 Wrong\r\n\r\n"], &[RECEIPT, RECEIPT]).await;
        for key in ["first", "second"] {
            client.submit_records_with_key(key, &[create_bet()]).await.unwrap();
        }
        assert!(second.await.unwrap()[0].contains("idempotency-key: first"));
    }
}

#[tokio::test]
async fn a_client_obeys_retry_after_once_all_gateways_have_failed() {
    let (client, [first, _]) =
        serve_gateways(&["503 Unavailable\r\nRetry-After: 1\r\n\r\n", RECEIPT], &[CLOSE]).await;
    client.submit_records(&[create_bet()]).await.unwrap();
    assert!(parse_call_field(&first.await.unwrap()[1], "age_ms=") >= Some(1_000));
}

#[tokio::test]
async fn a_read_after_a_failover_waits_for_the_height_of_the_receipt() {
    let create_status = |height: u64| {
        create_status(3).replace("\"committed_height\":1", &format!("\"committed_height\":{height}"))
    };
    let responses = [&create_status(1), &create_status(2), "200 OK\r\n\r\n{\"records\": []}"];
    let (client, [_, second]) = serve_gateways(&[RECEIPT, CLOSE, CLOSE], &responses).await;
    client.submit_records(&[create_bet()]).await.unwrap();
    client.read_records(Position(5), 1).await.unwrap();
    let requests = second.await.unwrap();
    assert_eq!(
        requests.iter().map(|request| request.starts_with("GET /readyz")).collect::<Vec<_>>(),
        [true, true, false]
    );
}

#[tokio::test]
async fn headers_name_the_client_the_operation_and_the_height_before_the_call() {
    let (client, requests) = serve_responses(&[RECEIPT; 3]).await;
    let client = client.with_name("dealer");
    client.submit_records(&[create_bet()]).await.unwrap();
    client.select_operation("bet-1").submit_records(&[create_bet()]).await.unwrap();
    client.resend_records("key", &[create_bet()]).await.unwrap();
    let describe_request = |request: &String| {
        assert!(request.contains("wildgate-client: dealer"));
        (parse_call_field(request, "seen_height="), request.contains("wildgate-operation: bet-1"))
    };
    let descriptions: Vec<_> = requests.await.unwrap().iter().map(describe_request).collect();
    assert_eq!(descriptions, [(Some(0), false), (Some(2), true), (None, false)]);
}

#[tokio::test]
async fn retry_after_may_be_a_date() {
    let date = httpdate::fmt_http_date(SystemTime::now() + Duration::from_secs(2));
    let (client, _) = serve_responses(&[&format!("503 Busy\r\nRetry-After: {date}\r\n\r\n"), RECEIPT]).await;
    client.submit_records(&[create_bet()]).await.unwrap();
    assert!(SystemTime::now() >= httpdate::parse_http_date(&date).unwrap());
}

#[tokio::test]
async fn a_redirect_and_invalid_arguments_are_errors() {
    assert!(matches!(Client::new("localhost:80"), Err(Error::Url(_))));
    let (client, _) = serve_responses(&["301 Moved Permanently\r\nLocation: /moved\r\n\r\n"]).await;
    for key in ["a\nb", " a", "a ", "a\0"] {
        let result = client.submit_records_with_key(key, &[create_bet()]).await;
        assert!(matches!(result, Err(Error::IdempotencyKey(_))), "{result:?}");
    }
    let error = client.submit_records(&[create_bet()]).await.unwrap_err();
    assert_eq!(error.to_string(), "301 Moved Permanently: /moved");
}

fn create_status(round: u64) -> String {
    let status = serde_json::json!({
        "network_id": "00".repeat(32), "ready": true, "committed_height": 1, "record_count": 0,
        "view": {"epoch": 0, "attempt": 0}, "leader": 0, "next_draw_round": round, "beacon_period_s": 1,
    });
    format!("200 OK\r\n\r\n{status}")
}

#[tokio::test]
async fn a_draw_with_only_refused_attempts_is_not_an_unknown_result() {
    let (client, _) =
        serve_responses(&[&create_status(3), SLOW_ROUND_DUE, &create_status(4), SLOW_ROUND_DUE]).await;
    let client = client.with_retry_timeout(Duration::from_millis(5_900));
    let result = client.request_draw(create_bet(), "hand-1", DrawKind::Shuffle { size: 2 }, 1).await;
    assert!(matches!(result, Err(Error::RetryTimeout { write: None, .. })), "{result:?}");
}

#[tokio::test]
async fn a_draw_goes_on_after_one_refused_attempt_that_took_a_third_of_its_timeout() {
    let (client, _) = serve_responses(&[&create_status(3), SLOW_ROUND_DUE, &create_status(4), RECEIPT]).await;
    let client = client.with_retry_timeout(Duration::from_millis(4_400));
    let result = client.request_draw(create_bet(), "hand-1", DrawKind::Shuffle { size: 2 }, 1).await;
    assert_eq!(result.unwrap(), Position(5));
}

#[tokio::test]
async fn a_draw_changes_its_round_only_after_a_refusal() {
    let (client, requests) =
        serve_responses(&[&create_status(3), ROUND_DUE, &create_status(4), CLOSE, RECEIPT]).await;
    let (kind, identity) = (DrawKind::Shuffle { size: 2 }, WriteIdentity::default());
    assert_eq!(client.submit_draw(create_bet(), "hand-1", kind, 1, &identity).await.unwrap(), Position(5));
    let requests = requests.await.unwrap();
    let describe_write =
        |index: usize| (requests[index].contains("\"round\":4"), requests[index].contains("allow_late"));
    assert_eq!([1, 3, 4].map(describe_write), [(false, false), (true, false), (true, true)]);
}

#[tokio::test]
async fn a_stream_with_crlf_resumes_after_a_partial_event() {
    let create_line =
        |position: u64| format!(r#"data:{{"position":{position},"height":1,"kind":"bet","data":1}}"#);
    let first = format!("200 OK\r\n\r\n\u{feff}{}\r\n\r\n{}\r\n", create_line(0), create_line(1));
    let (client, requests) =
        serve_responses(&[&first, &format!("200 OK\r\n\r\n{}\n\n", create_line(1))]).await;
    let mut stream = client.follow_records(Position(0));
    for position in 0..2 {
        assert_eq!(stream.read_record().await.unwrap().position, Position(position));
    }
    assert!(requests.await.unwrap()[1].starts_with("GET /v1/records/stream?from=1 "));
}

const INTERNAL_ERROR: &str =
    "500 Error\r\n\r\n{\"title\": \"Error\", \"status\": 500, \"detail\": \"failed\"}";
const UNAUTHORIZED: &str = "401 Unauthorized\r\n\r\n";

#[tokio::test]
async fn a_refusal_after_a_response_cut_at_any_byte_is_an_unknown_outcome() {
    let response = RECEIPT.replace("OK", "OK\r\nContent-Length: 53");
    for offset in 0..=response.len() {
        let (client, _) = serve_responses(&[&response[..offset], UNAUTHORIZED]).await;
        let result = client.submit_records_with_key("bet", &[create_bet()]).await;
        let expected = (offset < response.len()).then(|| Some(WriteIdentity::new("bet")));
        assert_eq!(result.err().map(|error| error.get_unresolved_write().cloned()), expected);
    }
}

#[tokio::test]
async fn a_failed_status_read_leaves_a_draw_unresolved() {
    let (client, _) = serve_responses(&[]).await;
    let (client, identity) = (client.with_retry_timeout(Duration::from_millis(100)), WriteIdentity::new("1"));
    let result = client.submit_draw(create_bet(), "1", DrawKind::Shuffle { size: 2 }, 1, &identity).await;
    assert_eq!(result.unwrap_err().get_unresolved_write(), Some(&identity));
}

#[tokio::test]
async fn the_callback_gets_each_selected_round() {
    let (client, requests) =
        serve_responses(&[&create_status(3), ROUND_DUE, &create_status(4), RECEIPT]).await;
    let (kind, identity, mut rounds) = (DrawKind::Shuffle { size: 2 }, WriteIdentity::default(), Vec::new());
    let store_round = |round: wildgate_sdk::Round| {
        rounds.push(round.0);
        async { Ok(()) }
    };
    client.submit_draw_with_callback(create_bet(), "1", kind, 1, &identity, store_round).await.unwrap();
    assert_eq!(rounds, [3, 4]);
    assert!(!requests.await.unwrap().concat().contains("allow_late"));
}

#[tokio::test]
async fn batches_report_their_saved_records_and_are_repeated_with_one_key() {
    let records = vec![Record::new("bet", &"x".repeat(3 << 20)).unwrap(); 2];
    let refusal = "400 Bad\r\n\r\n{\"title\": \"\", \"status\": 400, \"detail\": \"records[0]: invalid\"}";
    let (client, requests) = serve_responses(&[RECEIPT, INTERNAL_ERROR, RECEIPT, refusal]).await;
    let error = client.submit_in_batches(records.clone()).await.unwrap_err();
    let key = &error.get_unresolved_write().unwrap().idempotency_key;
    let error = client.submit_in_batches_with_key(key, records).await.unwrap_err();
    let Error::PartialWrite { saved_count: 1, source, .. } = error else { panic!("{error:?}") };
    assert!(source.to_string().ends_with("records[1]: invalid"), "{source}");
    let requests = requests.await.unwrap();
    let find_key = |index: usize| requests[index].lines().find(|line| line.starts_with("idempotency-key"));
    assert_ne!(find_key(0), find_key(1));
    assert_eq!([0, 1].map(find_key), [2, 3].map(find_key));
}

#[tokio::test]
async fn a_batcher_stops_at_an_unresolved_request_and_returns_all_its_records() {
    // After the last response, the port refuses connections.
    for responses in [&[CLOSE, UNAUTHORIZED][..], &[CLOSE], &["503 Maintenance\r\n\r\n<html>"]] {
        let (client, _) = serve_responses(responses).await;
        let batcher = Batcher::new(client.with_retry_timeout(Duration::from_secs(2)));
        let first = batcher.queue_record(&create_bet()).await.unwrap();
        batcher.queue_record(&create_bet()).await.unwrap();
        let error = first.wait_until_saved().await.unwrap_err();
        assert!(error.get_unresolved_write().is_some());
        assert_eq!(error.get_unresolved_records().unwrap().len(), 2);
        assert!(matches!(batcher.submit_record(&create_bet()).await, Err(Error::BatcherClosed)));
    }
}

#[tokio::test]
async fn a_timeout_discards_the_idle_connections() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    // It allows three attempts, which is fewer than the idle connections.
    let client = client.with_retry_timeout(Duration::from_secs(60));
    // Each connection answers one request, and then drops all bytes, as behind a NAT that has lost its state.
    let serve_connections = async |count| {
        let mut streams = Vec::new();
        for _ in 0..count {
            let mut stream = BufReader::new(listener.accept().await.unwrap().0);
            while stream.read_line(&mut String::new()).await.unwrap() > 2 {}
            streams.push(stream);
        }
        for stream in &mut streams {
            stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}").await.unwrap();
        }
        streams
    };
    let read_page = async || client.read_record_page(Position(0), 1).await.unwrap();
    let _open =
        tokio::join!(serve_connections(5), read_page(), read_page(), read_page(), read_page(), read_page());
    tokio::join!(serve_connections(1), read_page());
}

#[tokio::test]
async fn a_truncated_422_is_an_unknown_outcome() {
    // A proxy may give the truncated body a length of its own.
    for response in ["422 Reused\r\n\r\n{\"deta", "422 Reused\r\nContent-Length: 6\r\n\r\n{\"deta"] {
        let (client, _) = serve_responses(&[response, UNAUTHORIZED]).await;
        assert!(client.submit_records(&[create_bet()]).await.unwrap_err().get_unresolved_write().is_some());
    }
}

#[tokio::test]
async fn a_concurrent_refusal_keeps_the_other_call_unresolved() {
    let (client, _) = serve_responses(&[UNAUTHORIZED, INTERNAL_ERROR]).await;
    let submit_bet = async || client.submit_records_with_key("bet", &[create_bet()]).await.unwrap_err();
    let errors = <[Error; 2]>::from(tokio::join!(submit_bet(), submit_bet()));
    assert!(errors.iter().any(|error| error.get_unresolved_write().is_some()), "{errors:?}");
}

#[tokio::test]
async fn a_concurrent_receipt_keeps_the_other_call_unresolved() {
    let (client, _) =
        serve_responses(&["504 Timeout\r\nRetry-After: 1\r\n\r\n", RECEIPT, UNAUTHORIZED]).await;
    let submit_bet = async || client.submit_records_with_key("bet", &[create_bet()]).await;
    let (first, second) = tokio::join!(submit_bet(), submit_bet());
    assert!(first.and(second).unwrap_err().get_unresolved_write().is_some());
}

#[tokio::test]
async fn a_refused_repeat_of_cancelled_batches_is_an_unknown_outcome() {
    let records = vec![Record::new("bet", &"x".repeat(3 << 20)).unwrap(); 3];
    let (client, _) = serve_responses(&[RECEIPT, UNAUTHORIZED, UNAUTHORIZED]).await;
    // The call reads the third record after the first receipt.
    let cancellation = tokio::sync::Notify::new();
    let input = records.iter().enumerate().map(|(index, record)| {
        if index == 2 {
            cancellation.notify_one();
        }
        record.clone()
    });
    tokio::select! {
        biased;
        () = cancellation.notified() => {}
        result = client.submit_in_batches_with_key("import", input) => panic!("{result:?}"),
    }
    let error = client.submit_in_batches_with_key("import", records).await.unwrap_err();
    assert!(error.get_unresolved_write().is_some(), "{error}");
}

#[tokio::test]
async fn a_refused_repeat_of_a_partial_write_is_an_unknown_outcome() {
    let records = vec![Record::new("bet", &"x".repeat(3 << 20)).unwrap(); 2];
    let (client, _) = serve_responses(&[RECEIPT, UNAUTHORIZED, UNAUTHORIZED]).await;
    for _ in 0..2 {
        let error = client.submit_in_batches_with_key("import", records.clone()).await.unwrap_err();
        assert!(error.get_unresolved_write().is_some(), "{error}");
    }
}

#[tokio::test]
async fn a_refusal_is_definite_only_with_a_generated_key() {
    let (client, _) = serve_responses(&[UNAUTHORIZED, &create_status(3), UNAUTHORIZED, UNAUTHORIZED]).await;
    assert_eq!(client.submit_records(&[create_bet()]).await.unwrap_err().get_status(), Some(401));
    let result = client.request_draw(create_bet(), "1", DrawKind::Shuffle { size: 2 }, 1).await;
    assert_eq!(result.unwrap_err().get_status(), Some(401));
    let result = client.submit_records_with_key("bet", &[create_bet()]).await;
    assert!(matches!(result, Err(Error::RetryTimeout { write: Some(_), .. })), "{result:?}");
}

#[tokio::test]
async fn a_refused_later_batch_with_a_generated_key_is_a_definite_partial_write() {
    let records = vec![Record::new("bet", &"x".repeat(3 << 20)).unwrap(); 2];
    let (client, _) = serve_responses(&[RECEIPT, UNAUTHORIZED]).await;
    let error = client.submit_in_batches(records).await.unwrap_err();
    assert!(matches!(error, Error::PartialWrite { saved_count: 1, .. }), "{error:?}");
    assert!(error.get_unresolved_write().is_none(), "{error}");
}

#[tokio::test]
async fn a_repeated_draw_keeps_its_unresolved_round_from_the_client_or_from_the_identity() {
    for is_same_client in [true, false] {
        let (client, requests) = serve_responses(&[&create_status(3), CLOSE, UNAUTHORIZED, RECEIPT]).await;
        let submit_draw = async |client: &Client, identity: &WriteIdentity| {
            client.submit_draw(create_bet(), "1", DrawKind::Shuffle { size: 2 }, 1, identity).await
        };
        let identity = WriteIdentity::new("draw");
        let error = submit_draw(&client, &identity).await.unwrap_err();
        let result = if is_same_client {
            submit_draw(&client, &identity).await
        } else {
            submit_draw(&Client::new(client.get_url()).unwrap(), error.get_unresolved_write().unwrap()).await
        };
        assert_eq!(result.unwrap(), Position(5));
        let request = &requests.await.unwrap()[3];
        assert!(request.contains("allow_late") && request.contains("\"round\":3"), "{request}");
    }
}

#[tokio::test]
async fn a_repeated_call_allows_late_until_its_key_has_a_receipt_and_resend_records_always_does() {
    let (client, requests) = serve_responses(&[CLOSE, UNAUTHORIZED, RECEIPT, RECEIPT, RECEIPT]).await;
    for is_saved in [false, true, true] {
        assert_eq!(client.submit_records_with_key("bet", &[create_bet()]).await.is_ok(), is_saved);
    }
    client.resend_records("other", &[create_bet()]).await.unwrap();
    let allows_late: Vec<_> =
        requests.await.unwrap().iter().map(|text| text.contains("allow_late")).collect();
    assert_eq!(allows_late, [false, true, true, false, true]);
}

#[tokio::test]
async fn a_receipt_with_a_wrong_record_count_is_no_success() {
    let empty_receipt = RECEIPT.replace("\"record_count\": 1", "\"record_count\": 0");
    let (client, _) = serve_responses(&[&empty_receipt, RECEIPT, UNAUTHORIZED]).await;
    assert!(client.submit_body_once("body", "{}".into()).await.is_err());
    let error = client.submit_records(&[create_bet(), create_bet()]).await.unwrap_err();
    assert!(error.get_unresolved_write().is_some(), "{error}");
}

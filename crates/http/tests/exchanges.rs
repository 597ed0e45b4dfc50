//! Requests on one connection get the same answers in order, whether hyper or the plain decoder reads them.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::Path;
use axum::http::Request;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use proptest::prelude::*;
use tokio::runtime::{Builder, Runtime};
use wildgate_http::{Upload, WriteRoute, create_connection_reset, serve_with_writes};
use wildgate_node::HttpAccess;

const LARGE_RESPONSE_BYTES: usize = 1 << 20;
/// It fits the buffers of both sockets, but not that of the client alone.
const PAGE_RESPONSE_BYTES: usize = 160_000;
const TIMEOUT: Duration = Duration::from_secs(60);

struct TestServer {
    address: SocketAddr,
    /// For each write with the body `wait`, a channel that closes when its handler is dropped.
    waiting_writes: mpsc::Receiver<mpsc::Receiver<()>>,
    _runtimes: [Runtime; 2],
}

/// A write is answered with its query and its body, or with its thread's name if the body is `thread`.
/// With the query `discard`, it is answered with the number of bytes that its handler gets after `Upload::discard_body`.
fn start_server() -> TestServer {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let runtimes = ["first", "second"].map(|name| {
        Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build().unwrap()
    });
    let (address, (waiting_sender, waiting_writes)) = (listener.local_addr().unwrap(), mpsc::channel());
    let handler = move |request: Request<Body>| {
        let waiting_sender = waiting_sender.clone();
        async move {
            let query = request.uri().query().unwrap_or_default().to_owned();
            if query == "discard" {
                request.extensions().get().into_iter().for_each(Upload::discard_body);
                let body = to_bytes(request.into_body(), usize::MAX).await;
                return body.map_or("incomplete".to_owned(), |body| body.len().to_string()).into_response();
            }
            let body = to_bytes(request.into_body(), usize::MAX).await.unwrap_or_default();
            if body == "wait" {
                let (_guard, receiver) = mpsc::channel();
                waiting_sender.send(receiver).unwrap();
                std::future::pending::<()>().await;
            }
            if body == "thread" {
                return std::thread::current().name().unwrap().to_owned().into_response();
            }
            tokio::task::yield_now().await;
            if body == "reset" {
                create_connection_reset()
            } else {
                [query.as_bytes(), &body].concat().into_response()
            }
        }
    };
    let router = Router::new()
        .route("/small", get(async || "read"))
        .route("/large", get(async || "r".repeat(LARGE_RESPONSE_BYTES)))
        .route("/page", get(async || "r".repeat(PAGE_RESPONSE_BYTES)))
        .route("/v1/draws/{size}", get(get_draw))
        .route("/ignore", post(async || "ignored"));
    let handles = runtimes.each_ref().map(|runtime| runtime.handle().clone());
    runtimes[0].spawn(async move {
        let route = WriteRoute { path: "/write", handler };
        serve_with_writes(listener, router, &HttpAccess::default(), route, &handles).await
    });
    TestServer { address, waiting_writes, _runtimes: runtimes }
}

async fn get_draw(Path(size): Path<usize>) -> String {
    // The connection meanwhile finds its socket empty.
    tokio::task::yield_now().await;
    "d".repeat(size)
}

fn open_stream(server: &TestServer) -> TcpStream {
    let stream = TcpStream::connect(server.address).unwrap();
    stream.set_nodelay(true).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream
}

fn format_post(target: &str, headers: &str, body: &str) -> String {
    format!(
        "POST {target} HTTP/1.1\r\nHost: localhost\r\n{headers}Content-Length: {}\r\n\r\n{body}",
        body.len()
    )
}

fn format_get(path: &str) -> String {
    format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n")
}

/// The head in lower case, and the body.
fn read_response(stream: &mut TcpStream) -> (String, String) {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        let mut byte = [0];
        stream.read_exact(&mut byte).unwrap();
        head.extend(byte.to_ascii_lowercase());
    }
    let head = String::from_utf8(head).unwrap();
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
    stream.read_exact(&mut body).unwrap();
    (head, String::from_utf8(body).unwrap())
}

/// A request, and the body of its response.
fn generate_exchange() -> impl Strategy<Value = (String, String)> {
    let body_bytes = prop_oneof![4 => 0..200usize, 1 => 32_600..32_800usize, 1 => Just(100_000)];
    (0..9, body_bytes).prop_map(|(form_index, body_bytes)| {
        // A decoder that loses the framing would answer the request inside the body.
        let body: String = format_get("/small").chars().cycle().take(body_bytes).collect();
        match form_index {
            0 => (format_get("/small"), "read".to_owned()),
            1 => (format_get("/large"), "r".repeat(LARGE_RESPONSE_BYTES)),
            2 => {
                let head = "POST /write HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n";
                (format!("{head}{:x}\r\nc{body}\r\n0\r\n\r\n", body.len() + 1), format!("c{body}"))
            }
            3 => (format_post("/write?a=1", "Connection: Keep-Alive\r\n", &body), format!("a=1{body}")),
            4 => (format_post("/write", &"X-Padding: 1\r\n".repeat(40), &body), body),
            5 => (format_get(&format!("/v1/draws/{body_bytes}")), "d".repeat(body_bytes)),
            _ => (format_post("/write", "", &body), body),
        }
    })
}

#[test]
fn pipelined_requests_are_answered_in_order_however_they_are_split() {
    let server = start_server();
    let inputs =
        (prop::collection::vec(generate_exchange(), 1..24), prop::collection::vec(1..40_000usize, 1..6));
    proptest!(ProptestConfig::with_cases(64), |((exchanges, write_sizes) in inputs)| {
        let mut stream = open_stream(&server);
        let mut writer = stream.try_clone().unwrap();
        let text: String = exchanges.iter().map(|(request, _)| request.as_str()).collect();
        let sender = std::thread::spawn(move || {
            let mut rest = text.as_bytes();
            for size in write_sizes.iter().flat_map(|size| [size % 61 + 1, *size]).cycle() {
                let (part, remainder) = rest.split_at(size.min(rest.len()));
                writer.write_all(part).unwrap();
                std::thread::sleep(Duration::from_micros(100));
                rest = remainder;
                if rest.is_empty() {
                    break;
                }
            }
        });
        for (index, (_, expected)) in exchanges.iter().enumerate() {
            let (head, body) = read_response(&mut stream);
            prop_assert!(head.starts_with("http/1.1 200 ok\r\n") && body == *expected, "response {index}: {head}");
        }
        sender.join().unwrap();
    });
}

#[test]
fn plain_and_other_writes_get_the_same_headers() {
    let server = start_server();
    let mut stream = open_stream(&server);
    let [plain, other] = [0, 40].map(|padding_count| {
        let headers = "Origin: http://localhost\r\n".to_owned() + &"X-Padding: 1\r\n".repeat(padding_count);
        stream.write_all(format_post("/write", &headers, "x").as_bytes()).unwrap();
        let head = read_response(&mut stream).0;
        let mask_date =
            |line: &str| if line.starts_with("date: ") { line.len().to_string() } else { line.to_owned() };
        head.lines().map(mask_date).collect::<std::collections::BTreeSet<_>>()
    });
    assert!(plain.contains("access-control-allow-origin: http://localhost"), "{plain:?}");
    assert_eq!(plain, other);
}

#[test]
fn polled_reads_that_end_their_connection_get_the_responses_of_hyper() {
    let server = start_server();
    let heads =
        ["HTTP/1.1\r\nHost: localhost\r\nConnection: close", "HTTP/1.0", "HTTP/1.1\r\nConnection: close"];
    for (head, expected_status) in heads.into_iter().zip(["200", "200", "400"]) {
        for size in [0, 300, 1_000_000] {
            let [plain, other] = [0, 40].map(|padding_count| {
                let (mut stream, mut response) = (open_stream(&server), String::new());
                let padding = "X-Padding: 1\r\n".repeat(padding_count);
                stream.write_all(format!("GET /v1/draws/{size} {head}\r\n{padding}\r\n").as_bytes()).unwrap();
                stream.read_to_string(&mut response).unwrap();
                Vec::from_iter(response.lines().filter(|line| !line.starts_with("date: ")).map(str::to_owned))
            });
            assert!(plain == other && plain[0][9..12] == *expected_status, "head={head:?}, size={size}");
        }
    }
}

#[test]
fn polled_reads_of_any_size_get_the_responses_of_hyper() {
    let server = start_server();
    let mut stream = open_stream(&server);
    for size in ["0", "300", "4096", "4097", "1000000", "invalid"] {
        let [plain, other] = [0, 40].map(|padding_count| {
            let headers =
                format!("\r\nContent-Length: 0\r\n{}\r\n", "X-Padding: 1\r\n".repeat(padding_count));
            stream
                .write_all(format_get(&format!("/v1/draws/{size}")).replace("\r\n\r\n", &headers).as_bytes())
                .unwrap();
            let (head, body) = read_response(&mut stream);
            let lines = head.lines().filter(|line| !line.starts_with("date: ")).map(str::to_owned);
            (lines.collect::<std::collections::BTreeSet<_>>(), body)
        });
        assert!(
            plain == other
                && size.parse().is_ok_and(|size: usize| size == plain.1.len()) == (size != "invalid"),
            "size={size}"
        );
    }
}

#[test]
fn invalid_length_and_connection_close_end_the_connection() {
    let server = start_server();
    for (request, status) in [
        (format_post("/write", "Content-Length: 2\r\n", "x"), 400),
        (format_post("/write", "", "x").replace("Length: 1", "Length: +1"), 400),
        (format_post("/write", "", "x").replace("Length: 1", "Length: 99999999999999999999"), 400),
        (format_post("/write", "Connection: close\r\n", "x"), 200),
        (format_post("/write", "", "x").replace("HTTP/1.1", "HTTP/1.0"), 200),
    ] {
        let (mut stream, mut response) = (open_stream(&server), String::new());
        stream.write_all((request.clone() + &format_get("/small")).as_bytes()).unwrap();
        stream.read_to_string(&mut response).unwrap();
        assert_eq!(
            (&response[9..12], response.matches("HTTP/1.").count()),
            (&*status.to_string(), 1),
            "{request}"
        );
    }
}

/// RFC 9112, sections 6.1 and 6.3.
#[test]
fn transfer_codings_other_than_chunked_are_refused_and_ambiguous_framing_ends_the_connection() {
    let server = start_server();
    for (version, headers, expected_status, is_closed) in [
        ("1.1", "Transfer-Encoding: Chunked", "200", false),
        ("1.1", "Transfer-Encoding: gzip, chunked", "501", false),
        ("1.1", "Transfer-Encoding: gzip\r\nTransfer-Encoding: chunked", "501", false),
        ("1.1", "Transfer-Encoding: chunked, chunked", "501", false),
        ("1.1", "Transfer-Encoding: chunked, gzip", "400", true),
        ("1.1", "Transfer-Encoding: identity", "400", true),
        ("1.0", "Transfer-Encoding: chunked", "400", true),
        ("1.1", "Transfer-Encoding: chunked\r\nContent-Length: 3", "200", true),
        ("1.1", "Content-Length: 3\r\nTransfer-Encoding: chunked", "200", true),
    ] {
        let mut stream = open_stream(&server);
        let request =
            format!("POST /write HTTP/{version}\r\nHost: localhost\r\n{headers}\r\n\r\n1\r\nx\r\n0\r\n\r\n");
        stream.write_all(request.as_bytes()).unwrap();
        let head = read_response(&mut stream).0;
        assert_eq!(
            (&head[9..12], head.contains("connection: close")),
            (expected_status, is_closed),
            "{headers}"
        );
    }
}

#[test]
fn unread_body_is_never_taken_for_a_request() {
    let server = start_server();
    let (mut stream, request) = (open_stream(&server), format_post("/ignore", "", &format_get("/small")));
    let (head, body) = request.split_at(request.find("GET").unwrap());
    stream.write_all(head.as_bytes()).unwrap();
    assert_eq!(read_response(&mut stream).1, "ignored");
    let (mut rest, last_request) = (String::new(), format_post("/write", "Connection: close\r\n", "x"));
    // The server may have closed the connection.
    let _ = stream.write_all((body.to_owned() + &last_request).as_bytes());
    let _ = stream.read_to_string(&mut rest);
    assert!(!rest.contains("read"), "{rest}");
}

#[test]
fn discarded_upload_is_not_copied_and_leaves_the_next_requests_intact() {
    let (server, body) = (start_server(), format_get("/small").repeat(5_000));
    let mut stream = open_stream(&server);
    for next_body in ["small", &body[..10_000], &body] {
        let requests = format_post("/write?discard", "", &body) + &format_post("/write", "", next_body);
        stream.write_all(requests.as_bytes()).unwrap();
        assert_eq!(read_response(&mut stream).1, "0");
        assert!(read_response(&mut stream).1 == next_body);
    }
}

#[test]
fn upload_that_ends_early_is_an_error_and_an_unread_one_ends_its_connection() {
    let (server, body) = (start_server(), format_get("/small").repeat(5_000));
    let mut stream = open_stream(&server);
    stream.write_all(&format_post("/write?discard", "", &body).as_bytes()[..100_000]).unwrap();
    stream.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(read_response(&mut stream).1, "incomplete");

    let mut stream = open_stream(&server);
    stream.write_all(format_post("/write", "Wildgate-Instance: other\r\n", &body).as_bytes()).unwrap();
    let head = read_response(&mut stream).0;
    assert!(head.starts_with("http/1.1 421") && head.contains("connection: close"), "{head}");
    assert_eq!(stream.read(&mut [0]).unwrap(), 0);
}

#[test]
fn late_body_and_expect_continue_are_served() {
    let server = start_server();
    let mut stream = open_stream(&server);
    for headers in ["", "Expect: 100-continue\r\n"] {
        stream.write_all(format_post("/write", headers, "x").trim_end_matches('x').as_bytes()).unwrap();
        if headers.is_empty() {
            std::thread::sleep(Duration::from_millis(1_200));
        } else {
            assert!(read_response(&mut stream).0.starts_with("http/1.1 100"));
        }
        stream.write_all(b"x").unwrap();
        assert_eq!(read_response(&mut stream).1, "x");
    }
}

#[test]
fn disconnect_drops_the_handler_and_a_reset_reaches_the_client() {
    let server = start_server();
    for headers in ["", "Connection: close\r\n"] {
        let mut stream = open_stream(&server);
        stream.write_all(format_post("/write", headers, "wait").as_bytes()).unwrap();
        let handler = server.waiting_writes.recv_timeout(TIMEOUT).unwrap();
        drop(stream);
        assert_eq!(handler.recv_timeout(TIMEOUT), Err(mpsc::RecvTimeoutError::Disconnected));

        let mut stream = open_stream(&server);
        stream.write_all(format_post("/write", headers, "reset").as_bytes()).unwrap();
        assert_eq!(stream.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
}

#[test]
fn connection_with_a_light_load_moves_to_the_first_thread() {
    let server = start_server();
    let (_first_stream, mut stream) = (open_stream(&server), open_stream(&server));
    let mut read_thread_name = || {
        stream.write_all(format_post("/write", "", "thread").as_bytes()).unwrap();
        read_response(&mut stream).1
    };
    assert_eq!(read_thread_name(), "second");
    let has_moved = (0..600).any(|_| {
        std::thread::sleep(TIMEOUT / 600);
        read_thread_name() == "first"
    });
    assert!(has_moved);
    stream.write_all(format_get("/small").as_bytes()).unwrap();
    assert_eq!(read_response(&mut stream).1, "read");
}

#[test]
fn connection_with_unsent_bytes_stays_on_its_thread() {
    let server = start_server();
    let [_first_stream, mut stream, _third_stream, mut other_stream] = [(); 4].map(|()| open_stream(&server));
    let request = format_post("/write", "", "thread");
    let has_other_moved = (0..600).any(|_| {
        std::thread::sleep(TIMEOUT / 600);
        other_stream.write_all(request.as_bytes()).unwrap();
        read_response(&mut other_stream).1 == "first"
    });
    assert!(has_other_moved);
    stream.write_all(format_get("/page").as_bytes()).unwrap();
    stream.peek(&mut [0]).unwrap();
    // An exchange that is still in progress would read the next requests, which also prevents a move.
    std::thread::sleep(Duration::from_millis(100));
    stream.write_all((request + &format_post("/write", "", "wait")).as_bytes()).unwrap();
    server.waiting_writes.recv_timeout(TIMEOUT).unwrap();
    assert_eq!(read_response(&mut stream).1.len(), PAGE_RESPONSE_BYTES);
    assert_eq!(read_response(&mut stream).1, "second");
}

#[test]
fn early_response_reaches_a_client_that_sends_its_whole_body_first() {
    let (server, body) = (start_server(), "x".repeat(16 << 20));
    for (target, headers, status) in [
        ("/write", "Origin: http://other.invalid\r\n", "403"),
        ("/write", "Wildgate-Instance: other\r\n", "421"),
        ("/write", "If-Match: \"1\"\r\n", "412"),
        ("/write", "Bad Name: 1\r\n", "400"),
        ("/unknown", "", "404"),
        ("/small", "", "405"),
    ] {
        let mut stream = open_stream(&server);
        stream.write_all(format_post(target, headers, &body).as_bytes()).unwrap();
        assert_eq!(&read_response(&mut stream).0[9..12], status);
    }
}

#[test]
fn unparsable_request_gets_a_problem_after_the_earlier_responses() {
    let server = start_server();
    for (request, status) in [
        (format_get("/small?key=table 7"), 400),
        ("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_owned(), 505),
        (format_post("/write", "Content-Length: 2\r\n", "x"), 400),
        (format_post("/write", &format!("Cookie: {}\r\n", "a".repeat(200_000)), "x"), 431),
        (format_post("/write", &"X-Padding: 1\r\n".repeat(101), "x"), 431),
    ] {
        for earlier in [None, Some(format_get("/large")), Some(format_post("/ignore", "", "x"))] {
            let mut stream = open_stream(&server);
            let (mut writer, text) =
                (stream.try_clone().unwrap(), earlier.clone().unwrap_or_default() + &request);
            let sender = std::thread::spawn(move || writer.write_all(text.as_bytes()).unwrap());
            assert!(earlier.is_none() || read_response(&mut stream).0.starts_with("http/1.1 200"));
            let (head, body) = read_response(&mut stream);
            assert!(head.contains("application/problem+json"), "after {earlier:?}: {head}");
            assert_eq!(serde_json::from_str::<wildgate_api::Problem>(&body).unwrap().status, status);
            sender.join().unwrap();
        }
    }
}

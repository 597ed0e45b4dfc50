//! A request's age starts at the kernel's reception of its first byte.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::Request;
use axum::response::IntoResponse;
use tokio::runtime::{Handle, Runtime};
use wildgate_http::{WriteRoute, measure_request_age, serve_with_writes};
use wildgate_node::HttpAccess;

const DELAY: Duration = Duration::from_millis(300);
/// The kernel's times are exact to a tick, which a descheduled virtual CPU delays.
const MIN_AGE_MS: u128 = 150;

fn start_server(listener: TcpListener) -> Runtime {
    let runtime = Runtime::new().unwrap();
    let handler = async |request: Request<Body>| {
        to_bytes(request.into_body(), usize::MAX).await.unwrap();
        format!("<{}>", measure_request_age().as_millis()).into_response()
    };
    runtime.spawn(async move {
        let (route, access) = (WriteRoute { path: "/", handler }, HttpAccess::default());
        serve_with_writes(listener, Router::new(), &access, route, &[Handle::current()]).await
    });
    runtime
}

fn read_age_ms(stream: &mut TcpStream) -> u128 {
    let bytes = Read::bytes(std::io::BufReader::with_capacity(1, stream)).map(Result::unwrap);
    let digits = bytes.skip_while(|byte| *byte != b'<').skip(1).take_while(|byte| *byte != b'>');
    String::from_utf8(digits.collect()).unwrap().parse().unwrap()
}

#[test]
fn age_includes_the_listen_queue_of_a_process_that_has_not_started() {
    let request = b"POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\nab";
    for queued_bytes in [request.len(), 5] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        stream.write_all(&request[..queued_bytes]).unwrap();
        std::thread::sleep(DELAY);
        stream.write_all(&request[queued_bytes..]).unwrap();
        let _runtime = start_server(listener);
        assert!(read_age_ms(&mut stream) >= MIN_AGE_MS, "queued_bytes={queued_bytes}");
    }
}

#[test]
fn age_includes_the_upload_in_each_form_of_request() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let _runtime = start_server(listener);
    for body_bytes in [2, 100_000] {
        let head = format!("POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: {body_bytes}\r\n\r\n");
        let (request, mut stream) = (head + &"x".repeat(body_bytes), TcpStream::connect(address).unwrap());
        // Each response shows that the server has read the start of the next request, which is in the same segment.
        stream.write_all(format!("{request}{}", &request[..5]).as_bytes()).unwrap();
        read_age_ms(&mut stream);
        std::thread::sleep(DELAY);
        stream.write_all(&request.as_bytes()[5..]).unwrap();
        assert!(read_age_ms(&mut stream) >= MIN_AGE_MS, "body_bytes={body_bytes}");
    }
}

#[test]
fn age_excludes_an_empty_line_after_the_previous_request() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let _runtime = start_server(listener);
    // hyper serves a request with `Expect`.
    for (body_bytes, header) in [(2, ""), (100_000, ""), (2, "Expect: 100-continue\r\n")] {
        let head =
            format!("POST / HTTP/1.1\r\nHost: localhost\r\n{header}Content-Length: {body_bytes}\r\n\r\n");
        let (request, mut stream) = (head + &"x".repeat(body_bytes), TcpStream::connect(address).unwrap());
        stream.write_all(format!("{request}\r\n").as_bytes()).unwrap();
        read_age_ms(&mut stream);
        let start_time = std::time::Instant::now();
        std::thread::sleep(4 * DELAY);
        stream.write_all(request.as_bytes()).unwrap();
        let age_ms = read_age_ms(&mut stream);
        assert!(
            age_ms + MIN_AGE_MS < start_time.elapsed().as_millis(),
            "body_bytes={body_bytes}, header={header}"
        );
    }
}

#[test]
fn age_excludes_the_idle_time_of_each_form_of_persistent_connection() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let _runtime = start_server(listener);
    for head in [
        "HTTP/1.1\r\nConnection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAEAAEAAAAIAAAAB",
        "HTTP/1.1\r\nConnection: keep-alive, TE\r\nTE: trailers",
        "HTTP/1.0\r\nConnection: Keep-Alive",
    ] {
        let request = format!("POST / {head}\r\nHost: localhost\r\nContent-Length: 2\r\n\r\nab");
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(request.as_bytes()).unwrap();
        read_age_ms(&mut stream);
        let start_time = std::time::Instant::now();
        std::thread::sleep(4 * DELAY);
        stream.write_all(request.as_bytes()).unwrap();
        assert!(read_age_ms(&mut stream) + MIN_AGE_MS < start_time.elapsed().as_millis(), "head={head}");
    }
}

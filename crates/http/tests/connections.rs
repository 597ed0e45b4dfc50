//! The connection limit and the idle timeout of `serve_http`, on a server that each test starts.

use std::io::Write;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::routing::get;
use futures::StreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use wildgate_http::serve_http;
use wildgate_node::HttpAccess;

const HOUR: Duration = Duration::from_secs(3_600);

fn start_server(max_connection_count: usize) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let send_late = async |text| {
        sleep(HOUR).await;
        std::io::Result::Ok(text)
    };
    let stream_slowly =
        async move || Body::from_stream(futures::stream::iter(["first", "last"]).then(send_late));
    let router = Router::new().route("/", get(async || "read")).route("/stream", get(stream_slowly));
    let access = HttpAccess { max_connection_count, ..HttpAccess::default() };
    tokio::spawn(async move { serve_http(listener, router, &access).await });
    address
}

/// Blocks, so that `text` arrives before a paused clock can advance.
fn send_text(address: SocketAddr, text: &str) -> TcpStream {
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    stream.write_all(text.as_bytes()).unwrap();
    stream.set_nonblocking(true).unwrap();
    TcpStream::from_std(stream).unwrap()
}

fn send_request(address: SocketAddr, path: &str) -> TcpStream {
    send_text(address, &format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n"))
}

async fn read_until_closed(mut stream: TcpStream) -> String {
    let mut text = String::new();
    // A paused clock jumps to the next timer even if input is due, so short timers keep its steps small.
    let advance_clock = async {
        for _ in 0..3 * HOUR.as_secs() {
            sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        result = stream.read_to_string(&mut text) => drop(result.unwrap()),
        () = advance_clock => panic!("the connection is still open"),
    }
    text
}

#[tokio::test(start_paused = true)]
async fn silent_connections_are_closed_before_and_after_a_request() {
    let address = start_server(10);
    for text in ["", "GET / HTTP/1.1\r\nHost: loc"] {
        assert_eq!(read_until_closed(send_text(address, text)).await, "");
    }
    assert!(read_until_closed(send_request(address, "/")).await.ends_with("read"));
}

#[tokio::test(start_paused = true)]
async fn stream_outlasts_the_idle_timeout() {
    let response = read_until_closed(send_request(start_server(10), "/stream")).await;
    assert!(response.ends_with("last\r\n0\r\n\r\n"), "{response}");
}

#[tokio::test]
async fn connection_beyond_the_limit_gets_503_until_another_closes() {
    let address = start_server(2);
    let open_streams = [send_request(address, "/stream"), send_request(address, "/stream")];
    let response = read_until_closed(send_request(address, "/")).await;
    for expected in ["HTTP/1.1 503", "retry-after: 1", "limit of 2 HTTP connections"] {
        assert!(response.contains(expected), "{response}");
    }
    let request = "GET /stream HTTP/1.1\r\nHost: localhost\r\nAccept: text/event-stream\r\nOrigin: http://localhost\r\n\r\n";
    let response = read_until_closed(send_text(address, request)).await;
    for expected in ["HTTP/1.1 200", "text/event-stream", "access-control-allow-origin", "\nretry: 1000\n"] {
        assert!(response.contains(expected), "{response}");
    }
    drop(open_streams);
    let request = "GET / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
    let retry = async { while !read_until_closed(send_text(address, request)).await.ends_with("read") {} };
    timeout(Duration::from_secs(60), retry).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn first_byte_does_not_restart_the_header_timeout() {
    let (mut stream, start_time) = (send_text(start_server(10), ""), tokio::time::Instant::now());
    for _ in 0..100 {
        sleep(Duration::from_secs(1)).await;
    }
    stream.write_all(b"G").await.unwrap();
    assert_eq!(read_until_closed(stream).await, "");
    assert!(start_time.elapsed() < Duration::from_secs(200), "closed after {:?}", start_time.elapsed());
}

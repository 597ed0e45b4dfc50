//! A truncated response has exactly its stated fraction, however late the client reads.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::time::Duration;

use axum::Router;
use axum::response::IntoResponse;
use axum::routing::get;
use socket2::{Domain, SockRef, Socket, Type};
use wildgate_http::{serve_http, truncate_response};
use wildgate_node::HttpAccess;

/// More than the buffers of both sockets, and less than that of hyper.
const SENT_BYTES: usize = 28 << 10;

#[test]
fn late_reader_gets_the_whole_fraction() {
    let (listener, runtime) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), tokio::runtime::Runtime::new().unwrap());
    SockRef::from(&listener).set_send_buffer_size(4 << 10).unwrap();
    let address = listener.local_addr().unwrap();
    let answer = async || truncate_response(vec![0_u8; 2 * SENT_BYTES].into_response(), 0, 0.5);
    let router = Router::new().route("/", get(answer));
    runtime.spawn(async move { serve_http(listener, router, &HttpAccess::default()).await });

    let (mut client, mut response) = (Socket::new(Domain::IPV4, Type::STREAM, None).unwrap(), Vec::new());
    client.set_recv_buffer_size(2 << 10).unwrap();
    client.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    client.connect(&address.into()).unwrap();
    client.write_all(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    std::thread::sleep(Duration::from_millis(500));
    client.read_to_end(&mut response).unwrap();
    assert_eq!(response.iter().rev().take_while(|byte| **byte == 0).count(), SENT_BYTES);
}

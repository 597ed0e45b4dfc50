//! The access guard and the error bodies of `serve_http`, on a server that each test starts.

use axum::Router;
use axum::routing::get;
use reqwest::{Method, Response};
use wildgate_api::{PROBLEM_CONTENT_TYPE, Problem};
use wildgate_http::serve_http;
use wildgate_node::HttpAccess;

const GAME_ORIGIN: &str = "https://game.example";

struct TestServer {
    url: String,
}

impl TestServer {
    fn start(write_token: Option<&str>) -> Self {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let access = HttpAccess {
            write_token: write_token.map(String::from),
            allowed_hosts: vec!["runner.example".to_owned()],
            allowed_origins: vec![GAME_ORIGIN.to_owned()],
            ..HttpAccess::default()
        };
        let router = Router::new().route("/", get(async || "read").post(async || "written"));
        tokio::spawn(async move { serve_http(listener, router, &access).await });
        Self { url }
    }

    async fn send_request(&self, method: Method, path: &str, headers: &[(&str, &str)]) -> Response {
        let request =
            reqwest::Client::builder().no_proxy().build().unwrap().request(method, self.url.clone() + path);
        headers
            .iter()
            .fold(request, |request, (name, value)| request.header(*name, *value))
            .send()
            .await
            .unwrap()
    }

    async fn get_write_status(&self, name: &str, value: &str) -> u16 {
        self.send_request(Method::POST, "/", &[(name, value)]).await.status().as_u16()
    }
}

#[tokio::test]
async fn only_local_and_listed_hosts_are_served() {
    let server = TestServer::start(None);
    for host in ["localhost:80", "127.0.0.1", "[::1]:80", "RUNNER.example:80"] {
        assert_eq!(server.get_write_status("host", host).await, 200, "{host}");
    }
    for host in ["other.example", "localhost.other.example", "127.0.0.1.other.example", ""] {
        assert_eq!(server.get_write_status("host", host).await, 403, "{host}");
    }
}

#[tokio::test]
async fn only_the_own_and_listed_origins_are_served() {
    let server = TestServer::start(None);
    for origin in [&server.url, GAME_ORIGIN] {
        assert_eq!(server.get_write_status("origin", origin).await, 200, "{origin}");
    }
    for origin in ["null", "http://127.0.0.1:1", "http://game.example", "https://game.example.other.example"]
    {
        assert_eq!(server.get_write_status("origin", origin).await, 403, "{origin}");
    }
}

#[tokio::test]
async fn a_listed_origin_can_pass_the_preflight_and_read_errors() {
    let server = TestServer::start(Some("secret"));
    for (method, expected_status) in [(Method::OPTIONS, 200), (Method::POST, 401)] {
        let response = server.send_request(method, "/", &[("origin", GAME_ORIGIN)]).await;
        assert_eq!(response.status(), expected_status);
        assert_eq!(response.headers()["access-control-allow-origin"], GAME_ORIGIN);
    }
}

#[tokio::test]
async fn writes_require_the_token_and_reads_do_not() {
    let server = TestServer::start(Some("secret"));
    assert_eq!(server.send_request(Method::GET, "/", &[]).await.status(), 200);
    for (value, expected) in
        [("Bearer secret", 200), ("bearer secret", 200), ("Bearer secre", 401), ("secret", 401)]
    {
        assert_eq!(server.get_write_status("authorization", value).await, expected, "{value}");
    }
}

#[tokio::test]
async fn a_write_with_a_false_precondition_is_refused() {
    const DATE: &str = "Thu, 01 Jan 1970 00:00:00 GMT";
    let server = TestServer::start(None);
    for (name, value, expected_status) in [
        ("if-match", "\"999\"", 412),
        ("if-match", "*", 200),
        ("if-none-match", "*", 412),
        ("if-none-match", "\"999\"", 200),
        ("if-unmodified-since", DATE, 412),
        ("if-modified-since", DATE, 200),
    ] {
        assert_eq!(server.get_write_status(name, value).await, expected_status, "{name}: {value}");
        assert_eq!(server.send_request(Method::GET, "/", &[(name, value)]).await.status(), 200);
    }
}

#[tokio::test]
async fn unknown_paths_and_methods_get_problems() {
    let server = TestServer::start(None);
    for (method, path, status, text) in
        [(Method::GET, "/absent", 404, "/absent"), (Method::PUT, "/", 405, "PUT")]
    {
        let response = server.send_request(method, path, &[]).await;
        assert_eq!(response.headers()["content-type"], PROBLEM_CONTENT_TYPE);
        assert_eq!(response.headers().contains_key("allow"), status == 405);
        let problem: Problem = response.json().await.unwrap();
        assert!(problem.status == status && problem.detail.contains(text), "{problem}");
    }
}

#[tokio::test]
async fn headers_above_the_connection_buffer_are_refused() {
    let server = TestServer::start(None);
    assert_eq!(server.get_write_status("cookie", &"c".repeat(30 << 10)).await, 200);
    assert_eq!(server.get_write_status("cookie", &"c".repeat(70 << 10)).await, 431);
}

#[tokio::test]
async fn a_listed_origin_may_send_any_header() {
    let headers = [
        ("origin", GAME_ORIGIN),
        ("access-control-request-method", "GET"),
        ("access-control-request-headers", "cache-control,traceparent"),
    ];
    let response = TestServer::start(None).send_request(Method::OPTIONS, "/", &headers).await;
    assert_eq!(response.headers()["access-control-allow-headers"], "cache-control,traceparent");
}

#[tokio::test]
async fn compressed_bodies_are_refused_on_every_route() {
    let server = TestServer::start(None);
    assert_eq!(server.get_write_status("content-encoding", "gzip").await, 400);
    assert_eq!(server.get_write_status("content-encoding", "Identity").await, 200);
}

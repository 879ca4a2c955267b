//! Keeps everyone but the firm's own browser tab away from the page.
//!
//! Listening on loopback is not enough. Any web site can make a browser send requests there, can
//! point its own name at 127.0.0.1 to read the answers, and other users of the machine can connect too.
//!
//! - Every address starts with a random token. It is not a cookie, because browsers give cookies to
//!   every port of a host.
//! - `Host` must be ours, which stops a rebound name even if the token has leaked.
//! - A request that changes anything must carry our `Origin`.
//! - The page may load and contact nothing but this program, and may not be framed.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::{self, HeaderName};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

const PAGE_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const HEADERS: [(HeaderName, &str); 5] = [
    (header::CONTENT_SECURITY_POLICY, PAGE_POLICY),
    (header::CACHE_CONTROL, "no-store"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    // With `no-referrer`, some browsers would blank our own `Origin` as well.
    (header::REFERRER_POLICY, "same-origin"),
    (HeaderName::from_static("cross-origin-resource-policy"), "same-origin"),
];

pub struct Guard {
    host: String,
    token: String,
}

impl Guard {
    pub fn new(address: SocketAddr) -> Result<Self, getrandom::Error> {
        let mut token = [0; 16];
        getrandom::fill(&mut token)?;
        Ok(Self { host: address.to_string(), token: hex::encode(token) })
    }

    /// What every path must start with.
    pub fn prefix(&self) -> String {
        format!("/{}/", self.token)
    }

    pub fn link(&self) -> String {
        format!("http://{}{}", self.host, self.prefix())
    }

    fn admits(&self, request: &Request) -> bool {
        let header = |name| request.headers().get(name).map(HeaderValue::as_bytes);
        let token = request.uri().path().split('/').nth(1).unwrap_or_default();
        // Hashes compare in constant time.
        let has_token = blake3::hash(token.as_bytes()) == blake3::hash(self.token.as_bytes());
        let is_own_origin = match header(header::ORIGIN) {
            Some(origin) => origin == format!("http://{}", self.host).as_bytes(),
            None => request.method().is_safe(),
        };
        has_token && is_own_origin && header(header::HOST) == Some(self.host.as_bytes())
    }
}

pub async fn check(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Response {
    let mut response = if guard.admits(&request) {
        next.run(request).await
    } else {
        (StatusCode::FORBIDDEN, "Open the link that the `ui` command printed. It changes at every start.")
            .into_response()
    };
    for (name, value) in HEADERS {
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    }
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_only_our_own_page() {
        let guard = Guard::new(([127, 0, 0, 1], 4000).into()).unwrap();
        let (path, host, origin) = (&*guard.prefix(), "127.0.0.1:4000", Some("http://127.0.0.1:4000"));
        for (method, path, host, origin, is_admitted) in [
            ("GET", path, host, None, true),
            ("POST", path, host, origin, true),
            ("GET", "/", host, None, false),
            ("GET", "/00000000000000000000000000000000/", host, origin, false),
            ("GET", path, "rebound.example:4000", None, false),
            ("GET", path, host, Some("https://other.example"), false),
            ("POST", path, host, Some("http://127.0.0.1:4001"), false),
            ("POST", path, host, Some("null"), false),
            ("POST", path, host, None, false),
        ] {
            let request = Request::builder().method(method).uri(path).header(header::HOST, host);
            let request =
                origin.into_iter().fold(request, |request, origin| request.header(header::ORIGIN, origin));
            assert_eq!(
                guard.admits(&request.body("".into()).unwrap()),
                is_admitted,
                "{method} {host} {origin:?}"
            );
        }
    }
}

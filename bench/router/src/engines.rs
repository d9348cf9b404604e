//! Engines that read a request to its end and answer without looking at it.

use std::convert::Infallible;

use axum::body::Body;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::serve::ListenerExt;
use axum::{Json, Router};
use bytes::Bytes;
use futures_util::stream;
use serde_json::json;
use tokio::net::TcpSocket;

use crate::prompts::{STREAM_OPENING, STREAM_TOKENS};
use crate::{Fleet, MODEL};

const WHOLE: &str = r#"{"id":"chatcmpl-0123456789abcdef","object":"chat.completion","created":1,"model":"stand-in","choices":[{"index":0,"message":{"role":"assistant","content":"0123abcd "},"finish_reason":"length"}],"usage":{"prompt_tokens":36200,"completion_tokens":1,"total_tokens":36201}}"#;
const EVENT: &str = concat!(
    r#"data: {"id":"chatcmpl-0123456789abcdef","object":"chat.completion.chunk","created":1,"model":"stand-in","choices":[{"index":0,"delta":{"content":"0123abcd "},"finish_reason":null}]}"#,
    "\n\n"
);

pub async fn start(first_port: u16, fleet: Fleet) -> anyhow::Result<()> {
    let answer = post(async move |request: Bytes| answer(&request, fleet));
    let models =
        json!({"object": "list", "data": [{"id": MODEL, "object": "model", "owned_by": "vllm"}]});
    let routes = Router::new()
        .route("/health", get(async || ()))
        .route("/version", get(async || Json(json!({"version": "0.33.0"}))))
        .route("/v1/models", get(async move || Json(models.clone())))
        .route("/v1/completions", answer.clone())
        .route("/v1/chat/completions", answer)
        // A body left unread would close the connection under the router.
        .fallback(async |_: Bytes| StatusCode::NOT_FOUND)
        .layer(DefaultBodyLimit::disable());
    for port in first_port..first_port + fleet.count {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(([127, 0, 0, 1], port).into())?;
        let listener = socket.listen(4096)?.tap_io(|socket| _ = socket.set_nodelay(true));
        tokio::spawn(axum::serve(listener, routes.clone()).into_future());
    }
    Ok(())
}

fn answer(request: &[u8], fleet: Fleet) -> Response {
    // Routers may reorder fields, but only short requests are streamed.
    if request.len() > 8192 || memchr::memmem::find(request, STREAM_OPENING.as_bytes()).is_none() {
        return ([(CONTENT_TYPE, "application/json")], WHOLE).into_response();
    }
    let events = stream::unfold((0, fleet.pace()), async |(sent, mut pace)| {
        let event = match sent {
            ..STREAM_TOKENS => {
                pace.tick().await;
                EVENT
            }
            STREAM_TOKENS => "data: [DONE]\n\n",
            _ => return None,
        };
        Some((Ok::<_, Infallible>(event), (sent + 1, pace)))
    });
    ([(CONTENT_TYPE, "text/event-stream")], Body::from_stream(events)).into_response()
}

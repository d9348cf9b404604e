//! Sends one request to the routers and follows it to its end.

mod accounts;
mod pool;
mod reply;
mod routers;
mod slices;

use std::pin::pin;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE};
use hyper::{Response, StatusCode, Uri};
use hyper_util::client::legacy::connect::HttpConnector;
use parking_lot::Mutex;
use quillpath_core::Tenant;
use quillpath_core::wire::TokenSources;
use tokio::time::{sleep_until, timeout};

pub use self::accounts::{Accounts, bearer};
pub use self::pool::Pool;
use self::pool::{Body, Group};
use self::reply::Reply;
pub use self::reply::error_message;
use self::routers::{Router, Routers};
use self::slices::Slices;
use crate::args::{Affinity, Args};
use crate::check::Answer;
use crate::measure::{Ages, Origins, StreamAges};
use crate::spelling::Spelling;
use crate::target::Target;
use crate::{Request, mix, tenant_number};

/// The longest silence that is borne, beyond the time to compute the whole prompt. Routers
/// promise 10 s, and a breach should be measured rather than cut off.
const PATIENCE: Duration = Duration::from_secs(20);
const SILENCE: &str = "no response or next token in time";
const ATTEMPTS: u32 = 4;
const LARGEST_REJECTION: usize = 1 << 16;
/// The length of each token of a stand-in's answer.
const TOKEN_BYTES: usize = 9;

pub type Http<B> = hyper_util::client::legacy::Client<HttpConnector, B>;

pub struct Client {
    pub routers: Routers,
    affinity: Option<Affinity>,
    /// The fields of a body that every request shares, up to the value of `max_tokens`.
    opening: String,
    has_engines: bool,
    stream: bool,
    compute_pace: f64,
    pub decode_pace: Option<f64>,
    ages: Mutex<(Ages, Origins)>,
    pub spelling: Spelling,
    pub accounts: Accounts,
}

pub struct Exchange {
    pub ending: Ending,
    /// How often it was sent again after a broken connection.
    pub resends: u32,
    /// How long each refusal took to come.
    pub refusals: Vec<Duration>,
}

pub enum Ending {
    Answered { tenant: Tenant, answer: Answer, first_token: Instant, sources: Option<TokenSources> },
    Refused { retry_after: Duration },
    Failed(String),
}

enum Fault {
    /// Another router may do better.
    Broken(String),
    Final(Ending),
}

#[derive(Default)]
struct Progress {
    reply: Reply,
    first_token: Option<Instant>,
    ages: StreamAges,
    sources: Option<TokenSources>,
    /// The router's host and the worker's, where the answer began.
    origin: Option<[String; 2]>,
}

impl Client {
    pub fn new(
        target: &Target,
        args: &Args,
        spelling: Spelling,
        accounts: Accounts,
    ) -> anyhow::Result<Self> {
        let stream = !args.no_stream;
        let model = serde_json::json!(target.model.name);
        let streaming =
            if stream { r#""stream":true,"stream_options":{"include_usage":true},"# } else { "" };
        let length = if target.has_engines { r#""ignore_eos":true,"# } else { "" };
        let opening = format!(r#"{{"model":{model},{streaming}{length}"max_tokens":"#);
        Ok(Self {
            routers: Routers::new(target, spelling.path(), args.balance)?,
            affinity: args.affinity,
            opening,
            has_engines: target.has_engines,
            stream,
            compute_pace: target.fleet.compute_pace(),
            decode_pace: target.decode_pace,
            ages: Mutex::default(),
            spelling,
            accounts,
        })
    }

    /// Those of the streams that have ended since the last call.
    pub fn take_ages(&self) -> (Ages, Origins) {
        std::mem::take(&mut self.ages.lock())
    }

    /// Starts at any router, and takes a broken connection to the next.
    pub async fn exchange(
        &self,
        pool: &Pool,
        request: &Request,
        mut on_first_token: impl FnMut(),
    ) -> Exchange {
        let began = Instant::now();
        let account = self.accounts.of(&request.tenant);
        let patience = PATIENCE
            + Duration::from_secs_f64(f64::from(request.prompt_tokens()) / self.compute_pace);
        let mut progress = Progress::default();
        let (key, mut resends) = (self.key(request), 0);
        let ending = loop {
            let router = self.routers.pick(request.zone, key);
            let mut head = post(router.uri.clone(), &account);
            if let Some(key) = key {
                head = head.header("x-session-affinity", key);
            }
            if let Some(id) = &progress.reply.last_event_id {
                head = head.header("last-event-id", &id[..]);
            }
            let Ok(message) = head.body(self.body(request)) else {
                break Ending::Failed("an event's id cannot be sent back".into());
            };
            let to = (router, &*pool.place(router));
            match self.attempt(to, message, patience, &mut progress, &mut on_first_token).await {
                Ok(()) => {
                    break Ending::Answered {
                        tenant: account.tenant,
                        answer: progress.reply.answer(progress.sources.is_some()),
                        first_token: progress.first_token.unwrap_or_else(Instant::now),
                        sources: match self.has_engines {
                            true => progress.reply.engine_sources(progress.sources),
                            false => progress.sources,
                        },
                    };
                }
                Err(Fault::Final(ending)) => break ending,
                Err(Fault::Broken(cause)) => {
                    router.note_break();
                    if resends + 1 >= ATTEMPTS.max(self.routers.regulars as u32) {
                        break Ending::Failed(format!("{}: {cause}", router.uri));
                    }
                    resends += 1;
                    progress.reply.connection_broke();
                }
            }
        };
        if let Some(origin) = progress.origin {
            let (ages, origins) = &mut *self.ages.lock();
            ages.add(&progress.ages);
            origins.add(origin, &progress.ages);
        }
        let refusal = matches!(ending, Ending::Refused { .. }).then(|| began.elapsed());
        Exchange { ending, resends, refusals: Vec::from_iter(refusal) }
    }

    /// Says that a turn is coming. A refusal is no failure, since the turn is sent regardless.
    pub async fn give_notice(&self, pool: &Pool, request: &Request) -> Result<(), String> {
        let router = self.routers.pick(request.zone, self.key(request));
        let (http, uri) = (pool.place(router), format!("{}/prefetch", router.uri).parse());
        let head = post(uri.expect("a path may go on"), &self.accounts.of(&request.tenant));
        let message = head.body(self.body(request)).map_err(|error| error.to_string())?;
        let Ok(Ok(response)) = timeout(PATIENCE, http.send(message)).await else {
            return Ok(());
        };
        let is_taken = response.status().is_success();
        match rejection(response).await {
            Ending::Failed(cause) if !is_taken => Err(format!("a notice got {cause}")),
            _ => Ok(()),
        }
    }

    fn body(&self, request: &Request) -> Slices {
        let mut body = vec![format!("{}{},", self.opening, request.output_tokens.max(1)).into()];
        self.spelling.prompt(&request.segments, &mut body);
        body.push(Bytes::from_static(b"}"));
        body.into()
    }

    /// What the requests that keep to one router have in common, if any do.
    pub fn key(&self, request: &Request) -> Option<u64> {
        let count = match self.affinity? {
            Affinity::Repository => 2,
            Affinity::Conversation => 3,
        };
        let opening = Spelling::unframed(&request.segments).take(count);
        Some(opening.fold(tenant_number(&request.tenant), |key, segment| mix(key, segment.id)))
    }

    async fn attempt(
        &self,
        (router, http): (&Router, &Group),
        message: hyper::Request<Slices>,
        patience: Duration,
        progress: &mut Progress,
        on_first_token: &mut impl FnMut(),
    ) -> Result<(), Fault> {
        let failed = |cause: String| Fault::Final(Ending::Failed(cause));
        let silent = |_| failed(SILENCE.into());
        router.note_request();
        let response = timeout(patience, Box::pin(http.send(message))).await;
        let response = response.map_err(|_| self.after_silence())?.map_err(broken)?;
        router.note_weight(header(&response, "x-quillpath-weight"));
        if response.status() != StatusCode::OK {
            let ending = timeout(patience, rejection(response)).await.map_err(silent)?;
            return Err(match ending {
                Ending::Refused { .. } if progress.first_token.is_some() => {
                    failed("a broken stream was refused when resumed".into())
                }
                ending => Fault::Final(ending),
            });
        }
        let sources = header(&response, "x-quillpath-tokens").and_then(reply::sources);
        progress.sources = progress.sources.or(sources);
        progress.origin.get_or_insert_with(|| {
            // `up` begins its workers' names with their host's.
            let worker =
                header(&response, "x-quillpath-worker").and_then(|it| it.split_once("-worker-"));
            [router.uri.host(), worker.map(|it| it.0)].map(|it| it.unwrap_or_default().to_owned())
        });
        let mut body = response.into_body();
        let reply = &mut progress.reply;
        // Only text is progress, since a server that hangs may still send comments.
        let mut deadline = Instant::now() + patience;
        let mut alarm = pin!(sleep_until(deadline.into()));
        loop {
            let before = self.tokens_in(reply);
            let take = |bytes: &[u8]| match self.stream {
                true => reply.read_events(bytes),
                false => reply.keep(bytes),
            };
            let read = tokio::select! {
                biased;
                read = body.next(take) => read,
                () = &mut alarm => {
                    if Instant::now() >= deadline {
                        return Err(self.after_silence());
                    }
                    alarm.as_mut().reset(deadline.into());
                    continue;
                }
            };
            match read {
                Ok(None) => break,
                Ok(Some(taken)) => taken.map_err(failed)?,
                Err(_) if reply.saw_done => break,
                Err(error) => return Err(broken(error)),
            }
            if self.tokens_in(reply) > before {
                let now = Instant::now();
                let first = *progress.first_token.get_or_insert_with(|| {
                    on_first_token();
                    now
                });
                if let Some(pace) = self.decode_pace {
                    progress.ages.reach(self.tokens_in(reply), now - first, pace);
                }
                deadline = now + patience;
            }
        }
        match self.stream {
            true if reply.saw_done => Ok(()),
            true => Err(failed("the stream ended cleanly, but without [DONE]".into())),
            false => reply.read_body().map_err(failed),
        }
    }

    fn tokens_in(&self, reply: &Reply) -> usize {
        if self.has_engines { reply.pieces } else { reply.text_bytes() / TOKEN_BYTES }
    }

    /// A frozen router is worth leaving. A lone one that is only slow would get the work twice.
    fn after_silence(&self) -> Fault {
        if self.routers.regulars > 1 {
            Fault::Broken(SILENCE.into())
        } else {
            Fault::Final(Ending::Failed(SILENCE.into()))
        }
    }
}

fn post(uri: Uri, account: &accounts::Account) -> hyper::http::request::Builder {
    let head = hyper::Request::post(uri).header(CONTENT_TYPE, "application/json");
    match &account.authorization {
        Some(authorization) => head.header(AUTHORIZATION, authorization),
        None => head,
    }
}

fn broken(error: anyhow::Error) -> Fault {
    Fault::Broken(error.root_cause().to_string())
}

fn header<'a>(response: &'a Response<Body>, name: &str) -> Option<&'a str> {
    response.headers().get(name)?.to_str().ok()
}

async fn rejection(response: Response<Body>) -> Ending {
    let status = response.status();
    let retry_after = header(&response, "retry-after-ms").and_then(|ms| ms.parse().ok());
    let (mut rest, mut body) = (response.into_body(), Vec::new());
    while body.len() < LARGEST_REJECTION
        && let Ok(Some(())) = rest.next(|bytes| body.extend_from_slice(bytes)).await
    {}
    if let StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE = status {
        return Ending::Refused { retry_after: Duration::from_millis(retry_after.unwrap_or(500)) };
    }
    Ending::Failed(format!("{status}: {}", error_message(&body)))
}

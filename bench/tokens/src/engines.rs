//! Engines that stream `max_tokens` for any prompt. Each steps all its answers together, with one
//! write for each token.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Instant;

use memchr::memmem;
use quillpath_core::model::{OutputToken, Seed};
use rustix::event::epoll::EventFlags;
use slab::Slab;

use crate::polling::Poller;
use crate::stream::Sequence;
use crate::{GAP, MODEL};

const OPENING: &str = r#"data: {"id":"chatcmpl-0123456789abcdef","object":"chat.completion.chunk","created":1,"model":"stand-in","choices":["#;
const STREAM_HEAD: &str =
    "HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\ntransfer-encoding: chunked\r\n\r\n";

struct Engine {
    listener: TcpListener,
    next_step: Instant,
    answers: Vec<Answer>,
}

struct Caller {
    socket: TcpStream,
    engine: usize,
    input: Vec<u8>,
}

struct Answer {
    caller: usize,
    head: String,
    /// What it gives as each token's id.
    ids: &'static str,
    token: OutputToken,
    later: Sequence,
    unsent: usize,
    usage: Option<String>,
}

fn chunk(text: &str) -> String {
    format!("{:x}\r\n{text}\r\n", text.len())
}

impl Answer {
    fn step(&mut self) -> String {
        self.unsent -= 1;
        let token = std::mem::replace(&mut self.token, self.later.next().expect("it is endless"));
        let (token, finish) = (token.text(), if self.unsent == 0 { r#""length""# } else { "null" });
        let (text, ids) = (String::from_utf8_lossy(&token), self.ids);
        let choice = format_args!(
            r#"{{"index":0,"delta":{{"content":"{text}"}},"finish_reason":{finish},"token_ids":{ids}}}"#
        );
        let mut out = std::mem::take(&mut self.head);
        out += &chunk(&format!("{OPENING}{choice}]}}\n\n"));
        if self.unsent == 0 {
            out.extend(self.usage.iter().map(|usage| chunk(&format!("{OPENING}],{usage}}}\n\n"))));
            out.extend([chunk("data: [DONE]\n\n"), chunk("")]);
        }
        out
    }
}

fn number_after(text: &[u8], name: &str) -> Option<usize> {
    let rest = &text[memmem::find(text, name.as_bytes())? + name.len()..];
    let digits = rest.iter().take_while(|it| it.is_ascii_digit());
    Some(digits.fold(0, |sum, it| 10 * sum + usize::from(it - b'0')))
}

impl Caller {
    /// Responds once a whole request has come, unless that is for a stream.
    fn serve(&mut self, caller: usize) -> Option<Answer> {
        let end = memmem::find(&self.input, b"\r\n\r\n")? + 4;
        let head = self.input[..end].to_ascii_lowercase();
        self.input.get(end + number_after(&head, "content-length: ").unwrap_or(0)..)?;
        let body = &std::mem::take(&mut self.input)[end..];
        let says = |text: &str| memmem::find(body, text.as_bytes()).is_some();
        let (prompt, unsent) =
            (body.len() / 4, number_after(body, r#"_tokens":"#).unwrap_or(1).max(1));
        let usage = format!(
            r#""usage":{{"prompt_tokens":{prompt},"completion_tokens":{unsent},"total_tokens":{}}}"#,
            prompt + unsent
        );
        let (status, text) = match head.split(|&it| it == b' ').nth(1)? {
            b"/health" => (200, String::new()),
            b"/version" => (200, r#"{"version":"0.33.0"}"#.to_owned()),
            b"/v1/models" => {
                let model = r#""object":"model","owned_by":"vllm","max_model_len":262144"#;
                (200, format!(r#"{{"object":"list","data":[{{"id":"{MODEL}",{model}}}]}}"#))
            }
            path if !path.ends_with(b"/completions") => (404, String::new()),
            _ if says(r#""stream":true"#) => {
                let token = Seed([1; 32]).token(fastrand::u32(..));
                let usage = says(r#""include_usage":true"#).then_some(usage);
                let later = Sequence::after(&token.text());
                let (mut head, mut ids) = (STREAM_HEAD.to_owned(), "null");
                if says(r#""return_token_ids":true"#) {
                    let list = "12345,".repeat(prompt);
                    head += &chunk(&format!("{OPENING}],\"prompt_token_ids\":[{list}1]}}\n\n"));
                    ids = "[12345]";
                }
                return Some(Answer { caller, head, ids, token, later, unsent, usage });
            }
            _ => {
                let choice = r#"{"index":0,"text":"a","message":{"role":"assistant","content":"a"},"finish_reason":"length"}"#;
                (200, format!(r#"{{"id":"a","model":"{MODEL}","choices":[{choice}],{usage}}}"#))
            }
        };
        let head = format!("content-type: application/json\r\ncontent-length: {}", text.len());
        _ = self.socket.write_all(format!("HTTP/1.1 {status} \r\n{head}\r\n\r\n{text}").as_bytes());
        None
    }
}

pub fn run(first_port: u16, count: u16) -> anyhow::Result<()> {
    let (mut poller, mut engines) = (Poller::new()?, Vec::new());
    for number in 0..count {
        let listener = TcpListener::bind(("127.0.0.1", first_port + number))?;
        poller.watch(&listener, number.into(), EventFlags::IN)?;
        let next_step = Instant::now() + GAP.mul_f32(fastrand::f32());
        engines.push(Engine { listener, next_step, answers: Vec::new() });
    }
    println!("ready");
    let (mut callers, mut buffer) = (Slab::<Caller>::new(), vec![0; 1 << 19]);
    loop {
        for key in poller.ready()? {
            let Some(key) = key.checked_sub(engines.len()) else {
                let (socket, _) = engines[key].listener.accept()?;
                socket.set_nodelay(true)?;
                socket.set_nonblocking(true)?;
                poller.watch(&socket, engines.len() + callers.vacant_key(), EventFlags::IN)?;
                callers.insert(Caller { socket, engine: key, input: Vec::new() });
                continue;
            };
            let caller = &mut callers[key];
            let answers = &mut engines[caller.engine].answers;
            match caller.socket.read(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Ok(0) | Err(_) => {
                    answers.retain(|it| it.caller != key);
                    callers.remove(key);
                }
                Ok(read) => {
                    caller.input.extend_from_slice(&buffer[..read]);
                    answers.extend(caller.serve(key));
                }
            }
        }
        let now = Instant::now();
        for engine in engines.iter_mut().filter(|it| it.next_step <= now) {
            engine.next_step += GAP;
            engine.answers.retain_mut(|answer| {
                let socket = &mut callers[answer.caller].socket;
                socket.write_all(answer.step().as_bytes()).is_ok() && answer.unsent > 0
            });
        }
    }
}

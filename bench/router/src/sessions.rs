//! Agents' conversations. Each turn repeats the last, and adds a call and its result. A turn is sent
//! again until it has been answered.

use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::MODEL;
use crate::prompts::Form;

/// A conversation gives way to another when it has gained so many.
const MORE_CALLS: usize = 200;

pub struct Sessions {
    form: Form,
    calls: Range<usize>,
    all: Vec<Mutex<Session>>,
}

#[derive(Default)]
struct Session {
    calls: usize,
    /// Without the closing brackets.
    body: Vec<u8>,
    unanswered: Option<Bytes>,
}

impl Sessions {
    pub fn new(form: Form, count: usize, first_calls: usize) -> Option<Self> {
        let all = (0..count).map(|_| Mutex::default()).collect();
        matches!(form, Form::TurnChat | Form::TurnMessages | Form::TurnResponses).then_some(Self {
            form,
            calls: first_calls..first_calls + MORE_CALLS,
            all,
        })
    }

    /// `escaped` gives the inside of a JSON string of about so many tokens.
    pub fn next_turn(&self, session: usize, escaped: impl Fn(usize) -> Vec<u8>) -> Vec<Bytes> {
        let text = |tokens: Range<usize>| {
            let json = [b"\"", &escaped(fastrand::usize(tokens))[..], b"\""].concat();
            serde_json::from_slice::<String>(&json).expect("a passage is escaped")
        };
        let Session { calls, body, unanswered } = &mut *self.all[session].lock();
        if let Some(turn) = unanswered {
            return vec![turn.clone()];
        }
        let wanted = match *calls {
            0 => fastrand::usize(self.calls.clone()),
            made if made < self.calls.end => made + 1,
            _ => self.calls.start,
        };
        if wanted != *calls + 1 {
            (*calls, *body) = (0, self.opening(text).into());
        }
        while *calls < wanted {
            let arguments = json!({"path": format!("src/{calls}.rs"), "new_text": text(20..80)});
            let [call, result] = self.step(format!("call_{calls}"), arguments, text(40..260));
            body.extend(format!(",{call},{result}").bytes());
            *calls += 1;
        }
        vec![unanswered.insert([&body[..], b"]}"].concat().into()).clone()]
    }

    pub fn answered(&self, turn: &Bytes) {
        for session in &self.all {
            session.lock().unanswered.take_if(|it| it.as_ptr() == turn.as_ptr());
        }
    }

    fn opening(&self, text: impl Fn(Range<usize>) -> String) -> String {
        let tools = Value::from_iter((0..30).map(|number| {
            let (name, description) = (format!("tool_{number}"), text(40..60));
            let schema = json!({"type": "object", "properties": {"path": {"type": "string"}}});
            match self.form {
                Form::TurnMessages => json!({"name": name, "description": description, "input_schema": schema}),
                Form::TurnResponses => json!({"type": "function", "name": name, "description": description, "parameters": schema}),
                _ => json!({"type": "function", "function": {"name": name, "description": description, "parameters": schema}}),
            }
        }));
        let [limit, list] = match self.form {
            Form::TurnResponses => ["max_output_tokens", "input"],
            _ => ["max_tokens", "messages"],
        };
        let question = json!({"role": "user", "content": text(80..120)});
        format!(r#"{{"model":"{MODEL}","{limit}":1,"tools":{tools},"{list}":[{question}"#)
    }

    fn step(&self, id: String, input: Value, result: String) -> [Value; 2] {
        let (name, arguments) = ("tool_1", input.to_string());
        match self.form {
            Form::TurnMessages => [
                json!({"role": "assistant", "content": [{"type": "tool_use", "id": id, "name": name, "input": input}]}),
                json!({"role": "user", "content": [{"type": "tool_result", "tool_use_id": id, "content": result}]}),
            ],
            Form::TurnResponses => [
                json!({"type": "function_call", "call_id": id, "name": name, "arguments": arguments}),
                json!({"type": "function_call_output", "call_id": id, "output": result}),
            ],
            _ => [
                json!({"role": "assistant", "content": null, "tool_calls": [{"type": "function", "id": id, "function": {"name": name, "arguments": arguments}}]}),
                json!({"role": "tool", "tool_call_id": id, "content": result}),
            ],
        }
    }
}

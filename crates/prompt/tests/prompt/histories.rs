//! A turn whose history is recalled comes to exactly what it does when it is read whole.

use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use quillpath_core::Namespace;
use quillpath_core::model::ModelSpec;
use quillpath_prompt::{Body, Dialect, Encoder, Histories, Kind, Tokenizer};
use serde_json::{Value, json};

use crate::requests::{configured, embedded};

const CALLS: &str = "{% for c in m.tool_calls %}{{ c.function | tojson }}{% endfor %}";

/// Each has what comes before, within and after a loop over the messages.
const LOCAL: [[&str; 3]; 4] = [
    // As Qwen's, GLM's and Llama's do.
    [
        "{% set ns = namespace(open=true, last=messages|length - 1) %}{% for m in messages[::-1] %}\
         {% set at = (messages|length - 1) - loop.index0 %}\
         {% if ns.open and m.role == 'user' and 'magic' not in m.content %}\
         {% set ns.open = false %}{% set ns.last = at %}{% endif %}{% endfor %}",
        "{% if loop.index0 > ns.last %}{{ m.reasoning_content }}{% endif %}\
         {% if loop.last or messages[loop.index0 + 1].role != 'tool' %}.{% endif %}",
        "",
    ],
    [
        "{% set ns = namespace(last=-1, magic=false) %}{% for m in messages %}{% if m.role == 'user' %}\
         {% set ns.last = loop.index0 %}{% set ns.magic = 'magic' in m.content %}{% endif %}{% endfor %}",
        "{% if loop.index0 > ns.last and ns.magic %}{{ m.reasoning_content }}{% endif %}",
        "{{ messages[-1].content }}",
    ],
    [
        "{{ messages[0].content }}{% set messages = messages[1:] %}",
        "{{ loop.previtem.content if not loop.first }}{{ loop.nextitem.content if not loop.last }}",
        "",
    ],
    ["", "{% if loop.index0 > messages|length - 4 %}!{% endif %}{{ messages[2].role }}", ""],
];

const NOT_LOCAL: [[&str; 3]; 13] = [
    // The message before the first is the last.
    [
        "{% set ns = namespace(magic=false) %}",
        "{% if m.role == 'user' %}{% set ns.magic = 'magic' in messages[loop.index0 - 1].content %}\
         {% elif ns.magic %}{{ m.reasoning_content }}{% endif %}",
        "",
    ],
    ["", "{{ loop.index0 }}", ""],
    ["", "{{ loop.cycle('a', 'b', 'c') }}", ""],
    ["", "{% if messages|length > 90 %}!{% endif %}", ""],
    ["", "{% if loop.revindex > 40 %}!{% endif %}", ""],
    ["", "{{ 'magic' in messages[-1].content }}", ""],
    ["", "{{ messages|selectattr('content', 'eq', m.content)|list|length }}", ""],
    ["", "{% for o in messages %}{{ '!' if o.content == 'magic' }}{% endfor %}", ""],
    ["", "{% if m.content == 'magic' %}{% break %}{% endif %}", ""],
    ["", "", "{% for m in messages %}{% if m.role == 'user' %}!{% endif %}{% endfor %}"],
    ["{% macro n() %}{{ messages|length }}{% endmacro %}", "", "{{ n() }}"],
    [
        "{% set ns = namespace(n=0) %}",
        "{% if m.role != 'user' %}{% set ns.n = m.content %}{% endif %}",
        "",
    ],
    [
        "{% macro up() %}{% set ns.n = 1 %}{% endmacro %}{% set ns = namespace(n=0) %}",
        "{{ up() }}",
        "",
    ],
];

fn template([before, within, after]: [&str; 3]) -> Tokenizer {
    let each = "{% for m in messages %}<{{ m.role }}>{{ m.content }}";
    let source = ["{{ tools | tojson }}", before, each, CALLS, within, "{% endfor %}", after];
    configured(json!({"chat_template": source.concat()}))
}

struct Session {
    kind: Kind,
    random: Rng,
    items: Vec<Value>,
    fields: Value,
}

impl Session {
    fn text(&mut self) -> String {
        match self.random.u8(..24) {
            0 | 1 => "magic".into(),
            2 => "<think>a</think> é\n\"b\" </think>".into(),
            3 => String::new(),
            ..12 => "the same words ".repeat(40),
            _ => format!("word{} ", self.random.u16(..)).repeat(self.random.usize(..90)),
        }
    }

    fn say(&mut self, role: &str) {
        let message = json!({"role": role, "content": self.text() + "."});
        self.items.push(message);
    }

    fn step(&mut self) {
        let mut ids = Vec::from_iter(
            (0..self.random.u8(1..3)).map(|it| format!("c{}{it}", self.random.u8(..3))),
        );
        let (thought, input) = (self.random.bool().then(|| self.text()), json!({"a": self.text()}));
        let calls = ids.iter().map(|id| match self.kind {
            Kind::Messages => json!({"type": "tool_use", "id": id, "name": "f", "input": input}),
            Kind::Responses => json!({"type": "function_call", "call_id": id, "name": "f", "arguments": input.to_string()}),
            _ => json!({"id": id, "function": {"name": "f", "arguments": input.to_string()}}),
        });
        let calls = Vec::from_iter(calls);
        match self.kind {
            Kind::Messages => {
                let thought = thought.map(|it| json!({"type": "thinking", "thinking": it}));
                let blocks = Vec::from_iter(thought.into_iter().chain(calls));
                self.items.push(json!({"role": "assistant", "content": blocks}));
            }
            Kind::Responses => {
                let thought =
                    thought.map(|it| json!({"type": "reasoning", "content": [{"text": it}]}));
                self.items.extend(thought.into_iter().chain(calls));
            }
            _ => self
                .items
                .push(json!({"role": "assistant", "reasoning": thought, "tool_calls": calls})),
        }
        self.random.shuffle(&mut ids);
        for mut id in ids {
            let content = match (self.random.u8(..90), self.kind) {
                (0 | 1, Kind::Messages) => json!([{"type": "tool_reference", "tool_name": "f"}]),
                (2 | 3, _) => std::mem::replace(&mut id, "c00".into()).into(),
                _ => self.text().into(),
            };
            self.items.push(match self.kind {
                Kind::Messages => json!({"role": "user", "content": [{"type": "tool_result", "tool_use_id": id, "content": content}]}),
                Kind::Responses => json!({"type": "function_call_output", "call_id": id, "output": content}),
                _ => json!({"role": "tool", "tool_call_id": id, "content": content}),
            });
        }
    }

    fn next_turn(&mut self) -> Bytes {
        let (length, effort) = (self.items.len(), ["low", "high"][self.random.usize(..2)]);
        match (self.random.u8(..120), self.kind) {
            (..5, _) => self.say("user"),
            (5, _) => self.say("system"),
            (6, _) => _ = self.items.remove(self.random.usize(..length)),
            (7, _) => self.items.truncate(length.saturating_sub(self.random.usize(..12)).max(1)),
            (8, _) => self.fields["chat_template_kwargs"] = json!({"a": self.text()}),
            (9, Kind::Messages) => {
                self.items.push(json!({"role": "system", "output_config": {"effort": effort}}))
            }
            (9, Kind::Responses) => self
                .items
                .push(json!({"type": "configuration_update", "reasoning": {"effort": effort}})),
            (9, _) => self.say("developer"),
            (10, Kind::Responses) => self.fields["reasoning"] = json!({"context": "current_turn"}),
            (10, Kind::Messages) => self.fields["system"] = self.text().into(),
            (10, _) => self.fields["response_format"] = json!({"type": "json_object"}),
            (11..20, _) => self.step(),
            _ => {}
        }
        self.step();
        let mut body = self.fields.clone();
        body[if self.kind == Kind::Responses { "input" } else { "messages" }] =
            self.items.clone().into();
        body.to_string().into()
    }
}

/// The share of turns that were recalled.
fn recalled(tokenizer: Tokenizer, sessions: u64) -> f64 {
    const TURNS: u64 = 60;
    let (encoder, histories, mut hits) =
        (Encoder::new(Arc::new(tokenizer), 32 << 20), Histories::new(32 << 20), 0);
    let (own, stranger) = (Namespace::new("acme", ""), Namespace::new("globex", ""));
    for seed in 0..sessions {
        let schema =
            json!({"type": "object", "properties": {"a": {"type": "string", "description": "A."}}});
        let (kind, tool) = match seed % 3 {
            0 => {
                (Kind::Messages, json!({"name": "f", "description": "F.", "input_schema": schema}))
            }
            1 => (
                Kind::Responses,
                json!({"type": "function", "name": "f", "description": "F.", "parameters": schema}),
            ),
            _ => (
                Kind::Chat,
                json!({"function": {"name": "f", "description": "F.", "parameters": schema}}),
            ),
        };
        let limit = if kind == Kind::Responses { "max_output_tokens" } else { "max_tokens" };
        let (random, fields) = (Rng::with_seed(seed), json!({"tools": [tool], limit: 9}));
        let mut session = Session { kind, random, items: Vec::new(), fields };
        session.say("user");
        let model =
            if seed % 2 == 0 { ModelSpec::engine("coder") } else { ModelSpec::light("stand-in") };
        for turn in 0..TURNS {
            let bytes = session.next_turn();
            let outcome = |mut body: Body| {
                body.dialect = [Dialect::Vllm, Dialect::Sglang, Dialect::LlamaCpp]
                    [(seed / 6 + turn / 45) as usize % 3];
                let sent = model.is_engine().then(|| encoder.engine_json(&body, &model));
                let prompt = encoder.prompt(&body, &model, &own).map_err(|it| it.message)?;
                let tokens = (prompt.keys().to_vec(), prompt.tokens_from(prompt.keys().len()));
                Ok::<_, String>((sent, tokens, prompt.is_rendered(), body.conversation()))
            };
            let whole = || Body::parse(kind, bytes.clone()).unwrap();
            assert!(histories.recall(kind, &stranger.tenant, &bytes).is_none());
            match histories.recall(kind, &own.tenant, &bytes).map(outcome).filter(Result::is_ok) {
                Some(short) => {
                    assert!(short == outcome(whole()), "session {seed}, turn {turn}");
                    hits += 1;
                }
                None => _ = outcome(histories.watch(kind, &own.tenant, whole())),
            }
        }
    }
    f64::from(hits) / (sessions * TURNS) as f64
}

#[test]
fn a_recalled_turn_is_the_same_prompt_and_the_same_request_to_an_engine() {
    for (number, tokenizer) in LOCAL.map(template).into_iter().chain([embedded()]).enumerate() {
        let share = recalled(tokenizer, 12);
        assert!(share > 0.1, "template {number} recalled {share}");
    }
}

#[test]
fn nothing_is_recalled_on_a_template_that_lets_a_step_reach_far() {
    for parts in NOT_LOCAL {
        assert_eq!(recalled(template(parts), 1), 0.0, "{parts:?}");
    }
    assert!(recalled(template([""; 3]), 1) > 0.0);
}

/// A question, and then so many steps in the Responses format. Only the first has reasoning.
fn steps(count: usize) -> Vec<Value> {
    let step = [
        json!({"type": "function_call", "call_id": "c", "name": "f", "arguments": "{}"}),
        json!({"type": "function_call_output", "call_id": "c", "output": "word ".repeat(60)}),
    ];
    let opening = [
        json!({"role": "user", "content": "Go."}),
        json!({"type": "reasoning", "content": [{"text": "Hm."}]}),
    ];
    opening.into_iter().chain(step.into_iter().cycle().take(2 * count)).collect()
}

/// Sends turns to an engine, and says which were recalled. Those must come to what they do whole.
fn recalls<const N: usize>(kind: Kind, turns: [Value; N]) -> [bool; N] {
    let encoder = Encoder::new(Arc::new(template(LOCAL[0])), 32 << 20);
    let (histories, model) = (Histories::new(32 << 20), ModelSpec::engine("coder"));
    turns.map(|turn| {
        let own = Namespace::new("acme", turn["cache_salt"].as_str().unwrap_or_default());
        let outcome = |body: Body| {
            let sent = encoder.engine_json(&body, &model);
            Some((sent, encoder.prompt(&body, &model, &own).ok()?.all_tokens()))
        };
        let bytes = Bytes::from(turn.to_string());
        let whole = || Body::parse(kind, bytes.clone()).unwrap();
        let short = histories.recall(kind, &own.tenant, &bytes).and_then(outcome);
        match short {
            Some(_) => assert!(short == outcome(whole())),
            None => assert!(outcome(histories.watch(kind, &own.tenant, whole())).is_some()),
        }
        short.is_some()
    })
}

#[test]
fn each_salt_has_histories_of_its_own() {
    let turns =
        ["a", "b", "", "a", "b", ""].map(|it| json!({"input": steps(30), "cache_salt": it}));
    assert_eq!(recalls(Kind::Responses, turns), [false, false, false, true, true, true]);
}

/// Whether such an item joins the result before it depends on reasoning that may be far away.
#[test]
fn an_item_that_becomes_the_users_is_no_step() {
    let question = ["assistant", "user"].map(|role| json!({"role": role, "content": "Well?"}));
    let earlier = [&steps(10), &question[..], &steps(20)[2..]].concat();
    for item in [
        json!({"type": "function_call_output", "name": "f", "output": "News."}),
        json!({"role": "user", "content": []}),
    ] {
        let later = [&earlier[..], &steps(1)[2..], &[item], &steps(1)[2..]].concat();
        let turns = [&earlier, &earlier, &later].map(|it| json!({"input": it}));
        assert_eq!(recalls(Kind::Responses, turns), [false, true, false]);
    }
}

/// Beside a developer's message, even an empty one, vLLM moves every system message to the start.
#[test]
fn a_message_that_is_put_among_the_last_steps_is_noticed() {
    let say = |role, text: &str| json!({"role": role, "content": text});
    let steps = ["assistant", "tool"].repeat(30).into_iter().map(|it| say(it, &"word ".repeat(40)));
    let mut earlier =
        Vec::from_iter([say("system", "A."), say("user", "B.")].into_iter().chain(steps));
    earlier.insert(20, say("system", "C."));
    let mut later = earlier.clone();
    later.insert(later.len() - 2, say("developer", ""));
    let turns = [&earlier, &earlier, &later].map(|it| json!({"messages": it}));
    assert_eq!(recalls(Kind::Chat, turns), [false, true, false]);
}

#[test]
#[ignore = "needs downloads: run crates/prompt/tests/real/run"]
fn the_same_holds_on_published_templates() {
    let folder = std::fs::read_dir(std::env::var("REAL_TEMPLATES").unwrap()).unwrap();
    for path in
        folder.map(|it| it.unwrap().path()).filter(|it| it.extension() == Some("jinja".as_ref()))
    {
        let source = std::fs::read_to_string(&path).unwrap();
        println!(
            "{:.2} {:?}",
            recalled(configured(json!({"chat_template": source})), 3),
            path.file_stem()
        );
    }
}

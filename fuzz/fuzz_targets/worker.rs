//! Whatever its peers and stores send, a worker gives the answer of a full recompute.
#![no_main]

use std::time::Duration;

use quillpath_core::model::ModelSpec;
use quillpath_core::wire::{
    FromPeer, FromStore, Job, JobId, Member, Order, Outline, Plan, Terms, ToPeer, Update,
};
use quillpath_core::{Namespace, Span, Time};
use quillpath_stand_in::{Caller, Config, Output, StandIn, Tactics, Worker};

type Step = (Option<Plan>, Option<ToPeer>, Option<FromPeer>, Option<FromStore>, u8);

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok((plan, rest)) = postcard::take_from_bytes(bytes) else { return };
    let (model, namespace) = (ModelSpec::light("stand-in"), Namespace::new("acme", ""));
    let tokens: Vec<u32> = (0..1100).collect();
    let right = model.recompute(&namespace, &tokens).token(0);
    let config =
        Config { blocks: 100, speed: 1.0, decode_tokens_per_s: None, tactics: Tactics::QUILLPATH };
    let mut worker = Worker::new(StandIn::new(model, b"secret"), config);
    worker.set_stores(vec![Member { name: "store".into(), address: "store".into() }]);

    let (ticket, hour) = ((Caller(0), JobId(0)), Duration::from_secs(3600));
    let prompt = Outline { span: Span { chunk: 0, keys: Vec::new() }, tokens };
    let terms = Terms { max_wait: hour, ..Terms::default() };
    let job = Job { namespace, prompt, output: 0..1, batch: Duration::ZERO, plan, terms };
    let mut now = Time::ZERO;
    worker.handle_order(now, ticket, Order::Run(Box::new(job)));
    let mut next = worker.poll(now);
    for (plan, request, copy, read, ms) in quillpath_fuzz::messages::<Step>(rest) {
        now += Duration::from_millis(ms.into());
        plan.into_iter().for_each(|plan| worker.handle_order(now, ticket, Order::Plan(plan)));
        request.into_iter().for_each(|request| worker.handle_peer_request(now, Caller(1), request));
        copy.into_iter().for_each(|reply| worker.handle_peer_reply(now, reply));
        read.into_iter().for_each(|reply| worker.handle_store_reply(now, reply));
        next = worker.poll(now);
    }
    let deadline = now + Duration::from_secs(10);
    while worker.jobs() > 0 {
        now = now.max(next.expect("a job is open"));
        assert!(now < deadline);
        next = worker.poll(now);
    }
    let answer = worker.take_outputs().find_map(|output| match output {
        Output::Update(_, Update::Began { tokens, .. }) => Some(tokens),
        _ => None,
    });
    assert_eq!(answer, Some(vec![right]));
});

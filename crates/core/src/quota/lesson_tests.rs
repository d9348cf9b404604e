//! Routers that pass counts over links with no delay, which the tests open and close.

use std::collections::BTreeMap;

use super::counts::PAGE;
use super::*;

const NOW: Time = Time::ZERO;

#[derive(Default)]
struct Routers {
    arbiters: BTreeMap<u64, Arbiter>,
    /// From a teacher to a pupil.
    links: BTreeMap<(u64, u64), Lesson>,
    last_id: u64,
    /// The counts that have been sent in replicas.
    passed: usize,
}

impl Routers {
    fn linked(count: u64) -> Self {
        let mut routers = Self::default();
        (0..count).for_each(|it| routers.start(it, Arbiter::default()));
        routers.link_all();
        routers
    }

    fn call(&mut self, from: u64, to: u64, call: Call) {
        self.arbiters.get_mut(&to).unwrap().handle(NOW, Incarnation(from), call);
    }

    fn start(&mut self, name: u64, arbiter: Arbiter) {
        self.arbiters.insert(name, arbiter);
        self.call(name, name, Call::Informed(NOW));
    }

    fn stop(&mut self, name: u64) -> Arbiter {
        self.cut(|from, to| from == name || to == name);
        self.arbiters.remove(&name).unwrap()
    }

    fn cut(&mut self, is_cut: impl Fn(u64, u64) -> bool) {
        for ((from, to), _) in self.links.extract_if(.., |&(from, to), _| is_cut(from, to)) {
            self.arbiters.get_mut(&to).unwrap().left(Incarnation(from));
        }
    }

    fn link(&mut self, from: u64, to: u64) {
        if from != to && !self.links.contains_key(&(from, to)) {
            self.call(from, to, Call::Hello(Incarnation(from), NOW));
            let wants = self.arbiters[&to].wants_from(Incarnation(from));
            let lesson = Lesson::new(&self.arbiters[&from], Incarnation(from), Some(&wants));
            self.links.insert((from, to), lesson);
        }
    }

    /// Says whether the pupil then lacks nothing.
    fn teach(&mut self, (from, to): (u64, u64)) -> bool {
        let wants = self.arbiters[&to].wants_from(Incarnation(from));
        let lesson = self.links.get_mut(&(from, to)).unwrap();
        let (calls, is_all) = lesson.next(NOW, &self.arbiters[&from], Some(&wants));
        let before = self.passed;
        for call in calls {
            let Call::Replica(replica, _) = &call else { panic!("{call:?}") };
            self.passed += replica.tenants.len();
            self.call(from, to, call);
        }
        assert!(self.passed - before <= PAGE);
        if is_all {
            self.call(from, to, Call::Informed(NOW));
        }
        is_all
    }

    fn settle(&mut self) {
        for link in Vec::from_iter(self.links.keys().copied()) {
            assert!((0..1000).any(|_| self.teach(link)), "the lesson has no end");
        }
    }

    fn link_all(&mut self) {
        let names = Vec::from_iter(self.arbiters.keys().copied());
        names.iter().for_each(|&from| names.iter().for_each(|&to| self.link(from, to)));
        self.settle();
    }

    fn change(&mut self, router: u64, account: u64, change: impl Fn(RequestId) -> Change) {
        self.last_id += 1;
        let (version, change) = (Version(self.last_id), change(RequestId(self.last_id)));
        let pupils = self.links.keys().filter(|it| it.0 == router).map(|it| it.1);
        for to in Vec::from_iter(pupils.chain([router])) {
            self.call(router, to, Call::Change(account.to_string().into(), version, change));
        }
    }

    fn serve(&mut self, router: u64, accounts: std::ops::Range<u64>) {
        accounts.for_each(|it| self.change(router, it, |_| Change::Add(Second(0), [1, 0, 0])));
    }

    fn used(&mut self, router: u64, account: u64) -> [i64; 4] {
        self.arbiters.get_mut(&router).unwrap().used(NOW, &account.to_string())
    }
}

fn copy_of(arbiter: &Arbiter) -> Arbiter {
    let (mut copy, mut walk, wants) =
        (Arbiter::default(), Walk::default(), arbiter.wants_of_copy());
    std::iter::from_fn(|| arbiter.walk(NOW, &mut walk)).for_each(|it| copy.take_in(NOW, it));
    copy.has_copy(&wants);
    copy
}

#[test]
fn a_router_that_was_cut_off_or_restarted_gets_only_what_it_missed() {
    let mut routers = Routers::linked(3);
    (0..3).for_each(|it| routers.serve(it, 0..5000));
    routers.cut(|from, to| from == 2 || to == 2);
    routers.serve(0, 0..7);
    routers.link_all();
    assert_eq!((routers.passed, routers.used(2, 6)[0]), (7, 4));

    let saved = copy_of(&routers.stop(2));
    routers.serve(1, 0..5);
    routers.start(3, saved);
    routers.link_all();
    assert_eq!((routers.passed, routers.used(3, 4)[0], routers.used(3, 4999)[0]), (12, 5, 3));
}

#[test]
fn an_empty_router_gets_each_count_once_though_its_router_has_gone() {
    let mut routers = Routers::linked(4);
    (0..4).for_each(|it| routers.serve(it, 0..5000));
    routers.stop(0);
    routers.start(4, Arbiter::default());
    routers.link_all();
    assert_eq!(routers.passed, 20_000);
    assert!((0..5000).all(|it| routers.used(4, it)[0] == 4));
}

#[test]
fn a_request_that_is_still_open_counts_again_on_the_next_link() {
    let mut routers = Routers::linked(2);
    routers.change(0, 1, |id| Change::Open(id, Second(0), [1, 0, 0]));
    routers.serve(0, 2..9);
    routers.cut(|_, _| true);
    assert_eq!(routers.used(1, 1), [1, 0, 0, 0]);
    routers.link_all();
    assert_eq!(routers.used(1, 1), [1, 0, 0, 1]);
}

#[test]
fn a_pupil_that_does_not_say_what_it_wants_gets_each_count_once() {
    let mut routers = Routers::linked(3);
    (0..3).for_each(|it| routers.serve(it, 0..3000));
    routers.stop(2);
    let (teacher, mut sent) = (&routers.arbiters[&0], BTreeMap::<u64, usize>::new());
    let mut lesson = Lesson::new(teacher, Incarnation(0), None);
    for call in (0..20).flat_map(|_| lesson.next(NOW, teacher, None).0) {
        let Call::Replica(replica, _) = call else { panic!("{call:?}") };
        *sent.entry(replica.router.0).or_default() += replica.tenants.len();
    }
    assert_eq!(sent, [(0, 3000), (1, 3000), (2, 3000)].into());
}

#[test]
fn a_dead_routers_last_counts_are_taken_from_a_teacher_that_sends_them_only_once() {
    let mut routers = Routers::linked(3);
    // Router 2 has yet to notice that this link is dead.
    routers.links.remove(&(0, 2));
    routers.serve(0, 0..1);
    let replica = routers.arbiters[&1].replicas_of(NOW, &"0".into()).remove(0);
    routers.call(1, 2, Call::Replica(replica, Span::default()));
    routers.arbiters.get_mut(&2).unwrap().left(Incarnation(0));
    assert_eq!(routers.used(2, 0)[0], 1);
}

#[test]
fn a_count_that_overtakes_its_own_change_counts_once() {
    let mut routers = Routers::linked(3);
    routers.links.remove(&(0, 2));
    routers.serve(0, 0..1);
    let replica = routers.arbiters[&1].replicas_of(NOW, &"0".into()).remove(0);
    routers.call(1, 2, Call::Replica(replica, Span::default()));
    routers.call(0, 2, Call::Change("0".into(), Version(1), Change::Add(Second(0), [1, 0, 0])));
    routers.arbiters.get_mut(&2).unwrap().left(Incarnation(0));
    assert_eq!(routers.used(2, 0)[0], 1);
}

#[test]
fn every_request_counts_once_everywhere_after_cuts_and_restarts_amid_lessons() {
    const ACCOUNTS: u64 = 3000;
    for seed in 0..12 {
        let (mut routers, mut rng) = (Routers::linked(4), fastrand::Rng::with_seed(seed));
        let mut served = [0; ACCOUNTS as usize];
        for step in 4..100 {
            let names = Vec::from_iter(routers.arbiters.keys().copied());
            let [a, b] = [0; 2].map(|_| names[rng.usize(..4)]);
            match rng.u8(..12) {
                0 => routers.cut(|from, to| (from, to) == (a, b)),
                1 => routers.cut(|_, to| to == a),
                2 => {
                    let saved = copy_of(&routers.stop(a));
                    routers.start(step, saved);
                }
                3..6 => {
                    let first = rng.u64(..ACCOUNTS / 4);
                    let accounts = first..rng.u64(first..ACCOUNTS);
                    accounts.clone().for_each(|it| served[it as usize] += 1);
                    routers.serve(a, accounts);
                }
                _ if a != b => {
                    routers.link(a, b);
                    routers.teach((a, b));
                }
                _ => {}
            }
        }
        routers.link_all();
        routers.settle();
        for router in Vec::from_iter(routers.arbiters.keys().copied()) {
            let counted = (0..ACCOUNTS).map(|it| routers.used(router, it)[0]);
            assert!(counted.eq(served), "seed {seed}");
        }
    }
}

#[test]
fn counts_that_expire_together_are_freed_a_page_at_a_time() {
    let mut routers = Routers::linked(1);
    routers.serve(0, 0..3 * PAGE as u64);
    let (mut arbiter, later) = (routers.stop(0), Second(0).expiry());
    assert!(!arbiter.sweep(NOW));
    assert!(arbiter.sweep(later));
    assert_eq!(arbiter.accounts_after("", usize::MAX).len(), 2 * PAGE);
    while arbiter.sweep(later) {}
    assert!(arbiter.routers.is_empty());
}

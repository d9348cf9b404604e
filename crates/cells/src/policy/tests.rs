use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use foldhash::HashSet;
use quillpath_core::Time;
use quillpath_core::model::ModelSpec;
use quillpath_core::quota::{Arbiter, Call, Change, Limits, Second, Version};
use quillpath_core::wire::*;
use serde_json::json;

use super::heat::Heat;
use super::helm::{Helm, Sight};
use super::map::{Map, Site};
use super::opening::Opening;
use super::places::{Places, Placing};
use super::shares::Shares;

fn at(seconds: u64) -> Time {
    Time::ZERO + Duration::from_secs(seconds)
}

fn key_of(body: serde_json::Value) -> Conversation {
    Opening::of("acme", None, body.to_string().as_bytes()).first()
}

#[test]
fn a_chats_key_outlasts_new_turns_cache_markers_and_billing_lines() {
    let system = |n| json!([{"type": "text", "text": format!("x-anthropic-billing-header: {n}")}, {"text": "Rules"}]);
    let question =
        json!([{"type": "text", "text": "Fix \"it\\", "cache_control": {"type": "ephemeral"}}]);
    let first =
        key_of(json!({"system": system(1), "messages": [{"role": "user", "content": question}]}));
    let messages =
        |text| json!([{"content": text, "role": "user"}, {"role": "assistant", "content": "Done"}]);
    let later =
        key_of(json!({"messages": messages("Fix \"it\\"), "system": system(2), "stream": true}));
    assert_eq!((first.key, first.is_first_turn, later.is_first_turn), (later.key, true, false));
    for other in [
        json!({"messages": messages("Fix that"), "system": system(2)}),
        json!({"messages": messages("Fix \"it\\"), "system": system(2), "cache_salt": "x"}),
    ] {
        assert_ne!(key_of(other).key, first.key);
    }
}

#[test]
fn any_bytes_have_keys() {
    let parts = [
        "{",
        "}",
        "[",
        "]",
        "\"",
        "\\",
        ":",
        ",",
        "\"messages\":",
        "\"role\":\"user\"",
        "\"text\":",
        "x",
    ];
    let mut rng = Rng::with_seed(1);
    for _ in 0..50_000 {
        let body = "{".to_owned()
            + &String::from_iter((0..rng.usize(..24)).flat_map(|_| rng.choice(parts)));
        let opening = Opening::of("acme", None, body.as_bytes());
        assert_eq!(opening.keys()[0], opening.first().key);
    }
}

#[test]
fn a_name_may_be_spelt_with_escapes() {
    let plain = Opening::of("acme", None, br#"{"model":"m","prompt":"Hi"}"#);
    let escaped = Opening::of("acme", None, br#"{"mod\u0065l":"m","\u0070rompt":"Hi"}"#);
    assert_eq!((escaped.model.as_deref(), escaped.keys()), (Some("m"), plain.keys()));
}

#[test]
fn a_body_may_have_any_number_of_members() {
    let plain = Opening::of("acme", None, br#"{"model":"m","prompt":"Hi"}"#);
    let more = String::from_iter((0..1000).map(|it| format!(r#""x{it}":1,"#)));
    let body = format!(r#"{{"model":"earlier",{more}"model":"m",{more}"prompt":"Hi"}}"#);
    let wide = Opening::of("acme", None, body.as_bytes());
    assert_eq!((wide.model.as_deref(), wide.keys()), (Some("m"), plain.keys()));
}

fn home_key(heat: &mut Heat, prompt: &str) -> Option<HomeKey> {
    let body = json!({"prompt": prompt}).to_string();
    let opening = Opening::of("acme", None, body.as_bytes());
    let key = opening.first().key;
    let warm = heat.count(at(0), key, opening.extent(), 3);
    warm.map_or(Some(key), |warm| heat.deepen(at(0), warm, &opening.keys()))
}

#[test]
fn a_hot_opening_gives_each_session_a_key_on_which_routers_agree() {
    let (mut heat, mut told) = (Heat::new(at(0)), Heat::new(at(0)));
    let prompt = |turn: usize| {
        "r".repeat(100_000) + &format!("{:5}", turn % 40).repeat(1000) + &turn.to_string()
    };
    let keys = Vec::from_iter((0..80).map(|turn| home_key(&mut heat, &prompt(turn))));
    assert_eq!(HashSet::from_iter(&keys[..30]).len(), 1);
    assert_eq!(HashSet::from_iter(&keys[40..]).len(), 40);
    heat.take_news().into_iter().for_each(|(key, life)| _ = told.hear(at(0), key, life));
    assert!((80..120).all(|turn| home_key(&mut told, &prompt(turn)) == keys[turn - 40]));
}

#[test]
fn one_quick_conversation_is_not_hot() {
    let mut heat = Heat::new(at(0));
    let keys = (1..200).map(|turn| home_key(&mut heat, &"word ".repeat(60 * turn)));
    assert_eq!(HashSet::from_iter(keys).len(), 1);
}

/// Cells whose names are in capitals are in another region.
fn map(cells: &[(&str, f32)]) -> Map {
    let site = |&(name, weight): &(&str, f32)| {
        let region = name.contains(char::is_uppercase).then(|| "far".into());
        let router = CellRouter { cell: name.into(), region, address: name.into() };
        let (definition, served_as) = (ModelSpec::light("m").definition(), vec!["m".into()]);
        let models = vec![CellModel {
            name: "m".into(),
            definition,
            tokenizer: None,
            served_as,
            lineups: vec![],
        }];
        let profile =
            CellProfile { router, models, reaches: vec![], stores: vec![], absent: vec![] }.into();
        Site { profile, queues: vec![CellQueue { seconds: 0.0, pace: 1e5 }], weight, fill: 1.0 }
    };
    Map { region: None, sites: cells.iter().map(site).collect() }
}

fn homes(map: &Map, shun: &[Arc<str>]) -> Vec<Arc<str>> {
    let mut rng = Rng::with_seed(2);
    (0..20_000).map(|_| map.home(HomeKey(rng.u64(..)), Some("m"), shun).unwrap().clone()).collect()
}

fn has_share(homes: &[Arc<str>], cell: &str, share: f32) -> bool {
    (homes.iter().filter(|it| ***it == *cell).count() as f32 / homes.len() as f32 - share).abs()
        < 0.01
}

#[test]
fn homes_follow_weights_within_a_region_and_a_lost_cell_moves_only_its_own() {
    let map = map(&[("a", 1.0), ("b", 1.0), ("c", 2.0), ("D", 9.0)]);
    let (before, after) = (homes(&map, &[]), homes(&map, &["a".into()]));
    assert!(has_share(&before, "a", 0.25) && has_share(&before, "c", 0.5));
    assert!(
        before.iter().zip(&after).all(|(old, new)| (old == new || &**old == "a") && &**new != "D")
    );
    assert_eq!(map.home(HomeKey(0), Some("other"), &[]), None);
}

#[test]
fn a_conversation_has_blocks_where_it_goes_next_even_if_it_has_spilled() {
    let map = map(&[("a", 1.0), ("b", 1.0), ("c", 1.0), ("d", 1.0)]);
    for (key, serving) in (0..200).map(HomeKey).zip(map.sites.iter().map(Site::name).cycle()) {
        let home = map.home(key, Some("m"), &[]).unwrap();
        let heirs = crate::copies::heirs(&map, serving, key, "m");
        assert!(heirs.len() == 1 || serving != home);
        for lost in [home, serving] {
            let next = map.home(key, Some("m"), std::slice::from_ref(lost)).unwrap();
            assert!(next == serving || heirs.contains(next));
        }
    }
}

#[test]
fn a_filling_cell_gains_conversations_evenly_even_if_it_is_alone_in_its_region() {
    for (other, whole) in [("b", 0.5), ("B", 1.0)] {
        let (mut map, mut last) = (map(&[("a", 1.0), (other, 1.0)]), Vec::new());
        for fill in [0.0, 0.2, 0.7, 1.0] {
            map.sites[0].fill = fill;
            let now = homes(&map, &[]);
            assert!(has_share(&now, "a", fill * whole));
            assert!(last.iter().zip(&now).all(|(old, new)| old == new || &**new == "a"));
            last = now;
        }
    }
}

#[test]
fn cold_work_leaves_its_region_only_when_that_has_no_room() {
    let relief = |waits: [f32; 3]| {
        let mut map = map(&[("a", 1.0), ("b", 1.0), ("C", 1.0)]);
        map.sites.iter_mut().zip(waits).for_each(|(site, wait)| site.queues[0].seconds = wait);
        map.relief("a", Some("m"), HomeKey(0)).map(|it| it.to_string())
    };
    assert_eq!(relief([0.02, 0.0, 0.0]), None);
    assert_eq!(relief([1.0, 1.0, 0.0]), None);
    assert_eq!(relief([3.0, 1.0, 0.0]).unwrap(), "b");
    assert_eq!(relief([3.0, 2.0, 0.0]).unwrap(), "C");
    assert_eq!(relief([3.0, 3.0, 2.0]), None);
}

#[test]
fn a_conversation_stays_where_it_is_until_that_cell_drains() {
    let (mut map, mut places) = (map(&[("a", 1.0), ("b", 1.0)]), Places::default());
    places.note(HomeKey(2), Some(("b".into(), at(0))));
    let mut find = |map: &Map, key| places.find(at(1), map, "a", Some("m"), HomeKey(key));
    assert_eq!(find(&map, 1), Placing::Here);
    map.expect("a", Some("m"), 100_000);
    let found = [1, 2, 3].map(|key| find(&map, key));
    assert_eq!(found, [Placing::Here, Placing::There("b".into()), Placing::Open]);
    map.sites[1].fill = 0.0;
    assert_eq!([2, 3].map(|key| find(&map, key)), [Placing::Here, Placing::Here]);
}

const IN_USE: Sight = Sight {
    size: 10.0,
    is_in: true,
    is_fleet_in_use: true,
    are_others_in_use: true,
    is_warm: false,
};

/// The weight and the fill after these seconds.
fn sail(helm: &mut Helm, seconds: std::ops::Range<u64>, sight: Sight) -> [f32; 2] {
    seconds.clone().for_each(|second| helm.review(at(second), sight, None));
    let course = helm.course(at(seconds.end)).unwrap();
    [course.weight, course.fill].map(|it| (it.value * 100.0).round() / 100.0)
}

#[test]
fn a_cell_fills_gradually_only_if_conversations_would_arrive_cold() {
    let new = || Helm::new(Duration::from_secs(100));
    assert_eq!(sail(&mut new(), 0..1, Sight { are_others_in_use: false, ..IN_USE }), [10.0, 1.0]);
    assert_eq!(sail(&mut new(), 0..1, Sight { is_warm: true, ..IN_USE }), [10.0, 1.0]);
    let mut helm = new();
    assert_eq!(sail(&mut helm, 0..50, IN_USE), [10.0, 0.5]);
    assert_eq!(sail(&mut helm, 55..100, IN_USE), [10.0, 1.0]);
    let kept = helm.course(at(100));
    assert_eq!(sail(&mut helm, 150..175, Sight { is_warm: true, ..IN_USE }), [10.0, 0.25]);
    helm.review(at(175), IN_USE, kept);
    assert_eq!(helm.course(at(175)), kept, "only this router was away");
}

#[test]
fn a_weight_follows_only_lasting_changes_and_a_drain_outlasts_an_absence() {
    let (mut helm, warm) = (Helm::new(Duration::from_secs(100)), Sight { is_warm: true, ..IN_USE });
    sail(&mut helm, 0..10, warm);
    assert_eq!(sail(&mut helm, 10..30, Sight { size: 5.0, ..warm }), [10.0, 1.0]);
    assert_eq!(sail(&mut helm, 30..80, Sight { size: 20.0, ..warm }).map(f32::round), [15.0, 1.0]);
    assert_eq!(sail(&mut helm, 80..300, Sight { size: 5.0, ..warm }), [5.0, 1.0]);
    helm.steer(at(300), Duration::from_secs(1 << 30), 0.0, None);
    assert_eq!(sail(&mut helm, 350..350, warm)[1], 0.5);
    assert_eq!(sail(&mut helm, 500..600, warm)[1], 0.0);
}

#[test]
fn a_router_that_missed_a_fill_does_not_drain_its_restarted_cell() {
    let [mut stale, mut told, mut restarted] = [(); 3].map(|()| Helm::new(Duration::ZERO));
    stale.steer(at(0), Duration::from_secs(9), 0.0, None);
    told.review(at(0), IN_USE, stale.course(at(0)));
    told.steer(at(0), Duration::from_secs(9), 1.0, None);
    restarted.edition = told.edition;
    restarted.review(at(1), IN_USE, stale.course(at(1)));
    stale.review(at(1), IN_USE, restarted.course(at(1)));
    assert_eq!([restarted, stale].map(|it| it.course(at(1)).unwrap().fill.target), [1.0; 2]);
}

/// Cells spend whatever their leases cover, while counts cross links that stall at random.
#[test]
fn leases_never_add_up_to_more_than_a_limit_and_leave_little_unused() {
    const LIMIT: u32 = 200;
    for seed in 0..200 {
        let (mut rng, limits) = (Rng::with_seed(seed), Limits([Some(LIMIT), None, None, None]));
        let (count, tenant) = (rng.usize(2..6), Arc::<str>::from("acme"));
        let mut cells = Vec::from_iter((0..count).map(|_| (Shares::default(), 0)));
        let (mut links, mut answers) = (BTreeMap::<_, VecDeque<_>>::new(), BTreeMap::new());
        let (busy, counts) = (rng.usize(1..=count), |used| vec![(tenant.clone(), [used, 0, 0, 0])]);
        let usage = |cell: usize, serial, used| CellUsage {
            cell: cell.to_string().into(),
            router: Incarnation(cell as u64),
            serial,
            tenants: counts(used),
            unlinked: Vec::new(),
        };
        for _ in 0..20_000 {
            let (own, other) = (rng.usize(..count), rng.usize(..count));
            let (shares, used) = &mut cells[own];
            match rng.u32(..40) {
                0 => {
                    let told = usage(own, shares.tell(at(0), &counts(*used)), *used);
                    for to in (0..count).filter(|&it| it != own) {
                        links.entry((own, to, true)).or_default().push_back((told.clone(), 0));
                    }
                }
                1..4 if own < busy => (0..rng.u32(..50)).for_each(|_| {
                    let wanted = [*used + 1, 0, 0, 0];
                    *used += u32::from(shares.covers(at(0), &tenant, limits, wanted, count as u32));
                }),
                _ => {
                    let is_question = rng.bool();
                    let link = links.entry((other, own, is_question)).or_default();
                    let Some((heard, answered)) = link.pop_front() else { continue };
                    shares.hear(at(0), &heard);
                    if is_question {
                        let reply = usage(own, shares.reply(&counts(*used)), *used);
                        links
                            .entry((own, other, false))
                            .or_default()
                            .push_back((reply, heard.serial));
                    } else if *answers.entry((own, answered)).and_modify(|it| *it += 1).or_insert(2)
                        == count
                    {
                        shares.acknowledge(answered, std::slice::from_ref(&tenant));
                    }
                }
            }
        }
        let total: u32 = cells.iter().map(|it| it.1).sum();
        assert!((LIMIT - 10..=LIMIT).contains(&total), "{total} with seed {seed}");
    }
}

#[test]
fn a_refund_in_another_cell_is_not_taken_for_expiry_too() {
    let (cell, tenant, router) = (Arc::<str>::from("b"), Arc::<str>::from("acme"), Incarnation(1));
    let (mut theirs, mut shares) = (Arbiter::default(), Shares::default());
    for (serial, more, used) in [(1, 15, 15), (2, -5, 10)] {
        let (now, change) = (at(serial), Change::Add(Second::of(at(1)), [more, 0, 0]));
        theirs.handle(now, router, Call::Change(tenant.clone(), Version(serial), change));
        let (tenants, unlinked) = (vec![(tenant.clone(), [used, 0, 0, 0])], Vec::new());
        shares.hear(now, &CellUsage { cell: cell.clone(), router, serial, tenants, unlinked });
        shares.hear_minute(now, &cell, theirs.page(now, router, &mut Version(0)).unwrap());
        assert_eq!(shares.elsewhere(now, &tenant)[0], used);
    }
    assert_eq!(shares.elsewhere(at(63), &tenant)[0], 0);
}

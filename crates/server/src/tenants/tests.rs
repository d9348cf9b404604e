use quillpath_core::ledger::{READINGS_TO_END_REQUESTS, READINGS_TO_REMOVE};
use quillpath_core::scheduler::Priority;

use super::*;

fn open(text: impl AsRef<[u8]>) -> anyhow::Result<Tenants> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, text)?;
    Tenants::open(Some(file.path()))
}

#[test]
fn only_listed_keys_are_served_from_a_file_saved_on_windows() {
    let tenants = open("\u{feff}[tenants.acme]\r\n\r\nkeys = [\"sk-1\", \"sk-2\"]\r\n").unwrap();
    assert_eq!(tenants.identify(Some(b"sk-2")), Some(Tenant::new("acme")));
    assert_eq!(tenants.identify(Some(b"sk-3")), None);
    assert_eq!(tenants.identify(None), None);
}

#[test]
fn without_a_file_the_tenant_is_the_start_of_the_keys_hash() {
    let tenants = Tenants::open(None).unwrap();
    assert_eq!(tenants.identify(Some(b"abc")), Some(Tenant::new("ba7816bf8f01cfea")));
    assert_eq!(tenants.identify(None), Some(Tenant::new("default")));
}

#[test]
fn another_encoding_is_named_with_its_line() {
    let error = open(b"[tenants.a]\nkeys = []\n# M\xfcnchen").err().unwrap();
    assert!(format!("{error:#}").contains("line 3: TOML must be saved as UTF-8"), "{error:#}");
}

#[test]
fn a_mistake_names_its_line_and_never_a_key() {
    for (text, expected) in [
        ("[tenants.a]\nkeys = [SECRET]", "line 2: string values must be quoted"),
        ("[tenants.a]\nkeys = [\"SECRET\n", "line 2"),
        ("[tenants.a]\nkeys = \"SECRET\"", "line 2: `keys` must be a list"),
        ("[tenants.a]\nkeys = [\"SECRET \"]", "line 2: a key must be"),
        ("[tenants.a]\nkeys = [\"\"]", "line 2: a key must be"),
        ("[tenants.a]\nopen_requests = -1", "line 2: a limit must be"),
        ("[tenants.a]\n\nSECRET = 1", "line 3: unknown setting"),
        ("[tenants.a]\nSECRET = 1\nSECRET = 2", "line 3: duplicate"),
        ("[tenants]\nSECRET = \"a\"", "line 2: expected [tenants.NAME]"),
        ("\n[tenant.a]\nkeys = [\"SECRET\"]", "line 2: expected a heading"),
        ("[tenants.a]\nkeys=[\"SECRET\"]\n[tenants.b]\nkeys=[\"SECRET\"]", "line 4: this key"),
        ("[tenants.a]\nkeys = []\nweight = 0", "line 3: `weight` must be"),
        ("[tenants.a]\nkeys = []\nweight = -1.5", "line 3: `weight` must be"),
        ("[tenants.a]\nkeys = []\nweight = nan", "line 3: `weight` must be"),
        ("[tenants.a]\nkeys = []\nweight = \"SECRET\"", "line 3: `weight` must be"),
        ("[tenants.a]\nkeys = []\npriority = \"SECRET\"", "line 3: `priority` must be"),
        ("[tenants.a]\nkeys = []\nmax_wait_s = 9.5", "line 3: `max_wait_s` must be"),
        ("[tenants.a]\nkeys = []\nmax_wait_s = 30_000", "line 3: `max_wait_s` must be"),
        ("[tenants.a]\nkeys = []\nmax_wait_s = inf", "line 3: `max_wait_s` must be"),
        ("[tenants.a]\nkeys = []\nmax_wait_s = '30s'", "line 3: `max_wait_s` must be"),
        ("[tenants.a]\nweight = 2", "line 1: expected [tenants.NAME]"),
        ("", "no tenants"),
    ] {
        let message = format!("{:#}", open(text).err().expect(text));
        assert!(message.contains(expected) && !message.contains("SECRET"), "{message}");
    }
}

/// Replaces the file's contents, as a reload does.
fn reload(tenants: &Tenants, text: &str) {
    let (path, listing) = tenants.file.as_ref().unwrap();
    tenants.replace(listing, file::parse(path, Ok(text.into())).unwrap());
}

const OTHER: &str = "[tenants.other]\nkeys = ['other']\n";

fn acme_with(key: &str) -> String {
    format!("{OTHER}[tenants.acme]\nkeys = ['{key}']")
}

#[test]
fn a_share_has_defaults_and_follows_the_file() {
    let (tenants, other) = (open(OTHER).unwrap(), Tenant::new("other"));
    assert_eq!(tenants.share(&other), Share { weight: 1.0, priority: Priority::Interactive });
    for (settings, weight, priority) in [
        ("weight = 1_000", 1000.0, Priority::Interactive),
        ("weight = 0.25\npriority = 'batch'", 0.25, Priority::Batch),
    ] {
        reload(&tenants, &format!("{OTHER}{settings}\n[tenants.plain]\nkeys = []"));
        assert_eq!(tenants.share(&other), Share { weight, priority });
    }
    assert_eq!(tenants.identify(Some(b"other")), Some(other));
}

#[test]
fn a_tenant_waits_ten_seconds_unless_it_is_given_longer() {
    let tenants = open(acme_with("key") + "\nmax_wait_s = 45.5").unwrap();
    let waits = ["acme", "other"].map(|name| tenants.max_wait(&Tenant::new(name)).as_secs_f32());
    assert_eq!(waits, [45.5, 10.0]);
}

#[test]
fn only_the_ratios_of_weights_count() {
    let shares = |weights: [u32; 3]| {
        let entry = |(at, weight)| format!("[tenants.{at}]\nkeys = []\nweight = {weight}\n");
        let tenants = open(weights.iter().enumerate().map(entry).collect::<String>()).unwrap();
        ["0", "1", "2"].map(|name| tenants.share(&Tenant::new(name)).weight)
    };
    assert_eq!(shares([100, 100, 100]), [1.0; 3]);
    assert_eq!(shares([50, 400, 100]), [0.5, 4.0, 1.0]);
}

#[tokio::test]
async fn removal_ends_requests_and_rotation_does_not() {
    let tenants = open(acme_with("first")).unwrap();
    let acme = tenants.identify(Some(b"first")).unwrap();
    let (watch, bystander) = (tenants.watch(&acme), tenants.watch(&Tenant::new("other")));
    let look = || _ = futures_util::FutureExt::now_or_never(tenants.end_requests());

    reload(&tenants, &acme_with("second"));
    look();
    assert!(!watch.is_cancelled());
    assert_eq!(tenants.identify(Some(b"second")).as_ref(), Some(&acme));

    for readings in 0..READINGS_TO_REMOVE {
        assert_eq!(watch.is_cancelled(), readings >= READINGS_TO_END_REQUESTS);
        assert!(!tenants.ledger.get().is_retired(&acme));
        reload(&tenants, OTHER);
        look();
        assert_eq!(tenants.identify(Some(b"second")), None);
    }
    assert!(watch.is_cancelled() && tenants.watch(&acme).is_cancelled());
    assert!(!bystander.is_cancelled());
    reload(&tenants, &acme_with("third"));
    let newcomer = tenants.identify(Some(b"third")).unwrap();
    assert!(newcomer != acme && !tenants.watch(&newcomer).is_cancelled());
}

#[tokio::test(start_paused = true)]
async fn a_slow_rewrite_with_half_written_lines_ends_no_request() {
    let (file, text) = (tempfile::NamedTempFile::new().unwrap(), acme_with("key"));
    let text = format!("[tenants.first]\nkeys = ['first']\n{text}");
    std::fs::write(&file, &text).unwrap();
    let tenants = Tenants::open(Some(file.path())).unwrap();
    let watch = tenants.watch(&Tenant::new("acme"));
    let rewrite = async {
        let mut was_refused = false;
        for length in 0..=text.len() {
            std::fs::write(&file, &text[..length]).unwrap();
            tokio::time::sleep(3 * READING_INTERVAL).await;
            was_refused |= tenants.identify(Some(b"key")).is_none();
        }
        assert!(was_refused && !watch.is_cancelled());
    };
    tokio::select! {
        never = tenants.follow() => never,
        () = rewrite => assert_eq!(tenants.identify(Some(b"key")), Some(Tenant::new("acme"))),
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_that_is_vacant_for_one_reading_is_not_inherited() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, acme_with("old")).unwrap();
    let tenants = Tenants::open(Some(file.path())).unwrap();
    let edits = async {
        tokio::time::sleep(READING_INTERVAL * 5 / 2).await;
        for (text, readings) in [(OTHER.to_owned(), 1), (acme_with("new"), 2)] {
            std::fs::write(&file, text).unwrap();
            tokio::time::sleep(readings * READING_INTERVAL).await;
        }
    };
    tokio::select! {
        never = tenants.follow() => never,
        () = edits => assert_ne!(tenants.identify(Some(b"new")).unwrap(), Tenant::new("acme")),
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_between_two_edits_hands_a_name_over_though_no_router_has_read_the_first() {
    for vacant in [OTHER.to_owned(), format!("{OTHER}[tenants.acme]\nkeys = []")] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, acme_with("old")).unwrap();
        let tenants = Tenants::open(Some(file.path())).unwrap();
        std::fs::write(&file, vacant).unwrap();
        tenants.prepare_purge("acme").await;
        tenants.ledger.change(|ledger| ledger.purge("acme", unix_time()));
        let old_holder = tenants.identify(Some(b"old")).unwrap();
        reload(&tenants, &acme_with("new"));
        assert_ne!(tenants.identify(Some(b"new")).unwrap(), old_holder);
    }
}

#[test]
fn a_router_whose_file_lags_keeps_the_old_holder_out_of_the_newcomers_cache() {
    let ledger = SharedLedger::default();
    let router = |name| open(acme_with("old")).unwrap().in_cluster(name, ledger.clone(), None);
    let (prompt, lagging) = (router("prompt").unwrap(), router("lagging").unwrap());
    reload(&prompt, OTHER);
    reload(&prompt, &acme_with("new"));
    let newcomer = prompt.identify(Some(b"new")).unwrap();
    assert_ne!(lagging.identify(Some(b"old")).unwrap(), newcomer);
    reload(&lagging, &acme_with("new"));
    assert_eq!(lagging.identify(Some(b"new")).unwrap(), newcomer);
}

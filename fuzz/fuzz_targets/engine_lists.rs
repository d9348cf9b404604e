//! An entry of `--engines` reads the same once `up` has passed it on, and gives a worker a name.
#![no_main]

use quillpath_bridge::Source;

libfuzzer_sys::fuzz_target!(|list: &str| {
    for source in list.split(',').filter_map(|it| it.parse::<Source>().ok()) {
        assert_eq!(source.to_string().parse::<Source>().unwrap(), source);
        let (Source::One(target) | Source::Dns(target)) = source;
        assert!(target.name("bridge").bytes().all(|it| it.is_ascii_graphic()));
    }
});

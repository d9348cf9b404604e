//! Any file is refused as a trace, or gives requests in order of time at any rate.
#![no_main]

use quillpath_load::Trace;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(trace) = Trace::open(quillpath_fuzz::saved(bytes).path()) else { return };
    for rate in [trace.rate(), 0.001, 1e6] {
        let (requests, _) = trace.at_rate(rate);
        assert!(requests.map(|it| it.at).is_sorted());
    }
});

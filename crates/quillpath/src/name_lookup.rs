//! Keeps a static binary from loading the host's libraries to look up a name.

use std::ffi::{c_char, c_int};

/// `/etc/nsswitch.conf` may list plug-ins, such as systemd's. A static glibc would load them with the
/// host's own C library, and crash. Call it before there is a second thread.
#[expect(unsafe_code, reason = "this function of glibc has no safe interface")]
pub fn use_only_built_in_sources() {
    unsafe extern "C" {
        fn __nss_configure_lookup(database: *const c_char, sources: *const c_char) -> c_int;
    }
    for (database, sources) in [(c"hosts", c"files dns"), (c"passwd", c"files")] {
        // SAFETY: both are C strings, and no other thread looks anything up yet.
        unsafe { __nss_configure_lookup(database.as_ptr(), sources.as_ptr()) };
    }
}

# What a release is

Nobody could install Quillpath without Rust. The Dockerfile had never been built, and its last stage needed a Debian image for a C library and a shell.

## The binary

| Option | Result |
|---|---|
| musl | Not tried. It needs another Rust target and a C toolchain for it, and its `memcpy` is known to be slower, which matters for bodies of 131 KB |
| **glibc, linked statically** | One flag, and the same library that all our figures were measured with. Since 2.34 it resolves names from files and DNS with no plug-in. Other sources of names, such as LDAP, are lost |

That was too hopeful. If `/etc/nsswitch.conf` lists another source, a static glibc still loads its plug-in, and the host's C library with it. We tried the first real release's binary with Debian's plug-ins, in a mount namespace with a DNS server of its own:

| `hosts:` | With this machine's glibc 2.36 | With glibc 2.39 on the library path |
|---|---|---|
| `files dns` | Right | Right |
| `files mdns4_minimal [NOTFOUND=return] dns` | Right | SIGFPE at any name that is not in `/etc/hosts` |
| `files myhostname dns` | SIGSEGV at a name that the plug-in knows | The same SIGFPE |
| `resolve [!UNAVAIL=return] files myhostname dns` | The same SIGSEGV | SIGFPE at every name, even `localhost` |

The last column only imitates a newer host, and its loader may differ. With 2.28 there, nothing crashed. Since 07669e3c a static build tells glibc to use only files and DNS for hosts, and only files for users, whom a router looks up if it has no `HOME`. Both columns are then right. musl would have cured it too, but changes the library under all our figures. The image never had the fault, since it has no plug-in.

A static binary ignores `LD_PRELOAD`, so the tests that skew clocks or trace syncs keep using the usual build.

## The image

It begins from `scratch`. The chart needs `sh` and `cp`, so it has Debian's static BusyBox. From a quick build with its symbols, the archive has 24 MB.

We wanted one definition for `docker build` and for a release, which must pack the very binary that it publishes. So `scripts/image-files` lays out the files, and the Dockerfile takes them from a stage that `--build-context` can replace by a folder. Buildah then skips the stage that compiles, and needs neither a daemon nor a registry.

`scripts/release` ends by running the demo in the image, as its user. That shows the binary to be static too. CI does not run it, since it needs root and two more builds.

## Using 0.3.0's files as a newcomer

An independent test (by a model) ran `scripts/release` on the guided static binary of 5850f79a, which took 13 minutes to build on a busy machine. Packing took 39 s.

| What | Result |
|---|---|
| `SHA256SUMS` | All four match |
| The binary, 21 MB packed | The README's commands for a cluster with no GPU work. So do TLS for clients over both versions of HTTP, TLS between nodes, and the 23 tests whose names mention TLS, HTTPS or certificates. Look-ups of names [could crash it](#the-binary) |
| The image, 23 MB | The demo runs in it, and in its unpacked files as user 10001. **That user could not write `/data`** |
| The chart | It lints and renders, and names the image `quillpath:0.3.0`. It was not installed again |
| `cargo install --git file://…` | It works, and `--version` names the commit. It took 9 min 20 s at low priority on a busy machine, and 33 minutes of CPU |
| `cargo install --path` in the source package | The same, in 2 min 39 s with the other build's dependencies |
| The workflow | actionlint 1.7.12 finds nothing, and conda-forge resolves its packages. It has still never run |
| The wire's pins | Recording them again changed no byte, so later releases are held to 0.3.0's wire |

**`/data`.** The Dockerfile copied the folder a second time with `--chown`, which leaves a folder alone that is already there. The demo writes only to `/tmp`, and so did not show it. The folder now has mode 1777, which every builder keeps and which suits any user id. `scripts/release` runs `init` there, and that failed before the fix.

**A false alarm.** The package's first build named no commit. It had shared a target folder with the other, and Cargo took that build's crates and script for fresh. The table has the second, for which those were deleted.

**The manual lacked** the C++ compiler that the training's mock engine needs.

## The chart's additions

- **The request log stays off.** On the router's 1 GiB volume it would fill the disk within hours, and a router that cannot log refuses requests. On standard output it would change what llama.cpp accepts, unasked.
- **Traces have no value of their own.** They are set by standard variables, and `routers.env` passes those.
- **The rules and the dashboard moved into the chart,** since Helm warns of each symbolic link that it follows. The old paths are links to them.
- **The alert on salts** went by the trial's result, which is `ignored` for every llama.cpp. It now goes by whether anybody may hit the cache.

## The page's prompt box

Deleting 5,000 pasted lines took Chromium 1.4 s in our page, and 0.05 s in a bare one. We did not find what in the page makes the difference. It was not the spelling check. Clearing the selection from a script first takes 0.07 s, and that one edit cannot be undone.

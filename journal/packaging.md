# What a release is

Nobody could install Quillpath without Rust. The Dockerfile had never been built, and its last stage needed a Debian image for a C library and a shell.

## The binary

| Option | Result |
|---|---|
| musl | Not tried. It needs another Rust target and a C toolchain for it, and its `memcpy` is known to be slower, which matters for bodies of 131 KB |
| **glibc, linked statically** | One flag, and the same library that all our figures were measured with. Since 2.34 it resolves names from files and DNS with no plug-in. Other sources of names, such as LDAP, are lost |

A static binary ignores `LD_PRELOAD`, so the tests that skew clocks or trace syncs keep using the usual build.

## The image

It begins from `scratch`. The chart needs `sh` and `cp`, so it has Debian's static BusyBox. From a quick build with its symbols, the archive has 24 MB.

We wanted one definition for `docker build` and for a release, which must pack the very binary that it publishes. So `scripts/image-files` lays out the files, and the Dockerfile takes them from a stage that `--build-context` can replace by a folder. Buildah then skips the stage that compiles, and needs neither a daemon nor a registry.

`scripts/release` ends by running the demo in the image, as its user. That shows the binary to be static too. CI does not run it, since it needs root and two more builds.

## The chart's additions

- **The request log stays off.** On the router's 1 GiB volume it would fill the disk within hours, and a router that cannot log refuses requests. On standard output it would change what llama.cpp accepts, unasked.
- **Traces have no value of their own.** They are set by standard variables, and `routers.env` passes those.
- **The rules and the dashboard moved into the chart,** since Helm warns of each symbolic link that it follows. The old paths are links to them.
- **The alert on salts** went by the trial's result, which is `ignored` for every llama.cpp. It now goes by whether anybody may hit the cache.

## The page's prompt box

Deleting 5,000 pasted lines took Chromium 1.4 s in our page, and 0.05 s in a bare one. We did not find what in the page makes the difference. It was not the spelling check. Clearing the selection from a script first takes 0.07 s, and that one edit cannot be undone.

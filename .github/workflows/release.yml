name: Release
on:
  push:
    tags: ["v*"]
permissions:
  contents: write
jobs:
  release:
    runs-on: ubuntu-24.04
    timeout-minutes: 180
    defaults:
      run: {shell: "bash -el {0}"}
    steps:
      - uses: actions/checkout@v4
      - name: Check that the tag is the version
        run: test "$GITHUB_REF_NAME" = "v$(cargo pkgid --package quillpath | sed 's/.*[#@]//')"
      - uses: mamba-org/setup-micromamba@v2
        with:
          environment-name: release
          create-args: --channel conda-forge llvm-tools=22.1.2 kubernetes-helm=4.2.0 python=3.11
      - name: Install the toolchain and the image's tools
        run: |
          rustup default 1.95.0
          sudo apt-get update && sudo apt-get install -y buildah busybox-static
      - name: Build the binary
        run: RUSTFLAGS=-Ctarget-feature=+crt-static scripts/guided
      - name: Pack it, and run the demo in the image
        run: sudo --preserve-env env "PATH=$PATH" "HOME=$HOME" scripts/release target/guided/quillpath
      - name: Publish
        env: {GH_TOKEN: "${{ github.token }}"}
        run: gh release create "$GITHUB_REF_NAME" dist/* --draft --notes "See CHANGELOG.md."

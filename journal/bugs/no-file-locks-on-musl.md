# Persistence in Node fails every write on musl

**Found by** the author of the file store, who listed it as a limit. **It is open.**

The addon `fs-native-extensions` looks for a build `linux-x64-musl` on Alpine, and its package has none. With the addon's check for Alpine forced to
true, its import fails with `ADDON_NOT_FOUND`. Each write then fails with an error that names the addon and glibc, and no unsaved mutation is sent. No
Node for musl was available, so no fix was run.

BusyBox's `flock` could lock an inherited descriptor without an addon. It was rejected: the addon takes `fcntl` locks, which do not exclude `flock`
locks, so containers of both kinds on one volume would adopt each other's running slots. The fix is a build of the addon for musl.

"known issue: the addon for file locks has a build for musl" in `package.test.ts` is expected to fail.

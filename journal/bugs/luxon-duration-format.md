# luxon's `Duration.toFormat` threw `not a function`

**Found by** an independent model tester of npm packages, on 0.4.0. It was a known issue.

**Cause.** luxon pads those numbers with `Intl.NumberFormat`, which the runtime lacks.

**Fix.** The bundler replaces luxon's one use with a formatter for English digits. Any other option, as for `toHuman`, throws an error that names the
missing locale data. 162 combinations of values, formats and options gave Node's text.

**Rejected.** A partial `Intl.NumberFormat`. A stored bundle that [detects it](stored-bundle-detects-new-globals.md) would leave its working fallback, and throw.

**Cost.** None. A direct use of `Intl.NumberFormat`, which the guide lists as absent, still throws `not a function`. An application gets the fix with its next deploy.

**Test.** `luxon formats a duration` in `crates/curlew/tests/packages_app`.

# A large deploy made only one attempt

**Found by** an independent model tester.

**How it showed.** `curlew deploy` of over 9.8 MB failed with "cannot connect" whenever its first URL was down.

**Cause.** `HttpClient` makes no retry whose upload, at 32 KiB/s, could end over 5 minutes after the call's start, since an earlier attempt's outcome must still be stored. At that size the estimate alone passes the limit.

**Fix.** The rule applies only after an attempt that may have run. Such a deploy still ends as `unknown` after a lost response.

**Cost.** It can now be retried for up to 5 minutes while the cluster refuses it, as a slightly smaller one is.

**Test.** `large_deploy_is_retried_only_if_it_has_not_run`, in `crates/curlew-client/tests/network/http.rs`.

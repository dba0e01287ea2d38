//! The thread that runs a sample of compiled calls in both engines, and updates the compiler's metrics.

use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_gateway::Metrics;
use curlew_replica::{Output, RouterInput};
use curlew_script::{
    Comparison, Host, Interpreter, LogLevel, RunCounts, mark_query_thread, read_running_time,
};

use crate::dispatcher::Dispatcher;
use crate::spawn::spawn_thread;

const MAX_WAITING_SAMPLES: usize = 16;
/// After a recheck, the thread drops the samples of this many times its duration. So it uses at most 2% of a core.
const IDLE_TIME_FACTOR: u32 = 49;
const METRICS_INTERVAL: Duration = Duration::from_secs(1);

/// The call has already logged its lines.
struct SilentHost;

impl Host for SilentHost {
    fn read_clock(&self) -> Duration {
        read_running_time()
    }

    fn write_log(&self, _: LogLevel, _: &str, _: &str) {}
}

pub(crate) fn spawn_rechecker(dispatcher: &Arc<Dispatcher>, Metrics { public, .. }: &Metrics) {
    let runs = public.add_counters(
        "curlew_engine_runs_total",
        &["engine"],
        "The runs of procedures, tasks and access functions on this node.",
    );
    let rechecks = public.add_counters(
        "curlew_compiler_rechecks_total",
        &["result"],
        "The sampled calls that ran again in both engines.",
    );
    let [equal_count, skipped_count, different_count] =
        ["equal", "skipped", "different"].map(|result| rechecks.with_label_values(&[result]));
    let is_enabled = public.add_gauge("curlew_compiler_enabled", "1 if this node runs compiled code.");

    let (sender, samples) = std::sync::mpsc::sync_channel(MAX_WAITING_SAMPLES);
    let (compiler, dispatcher) = (Arc::clone(&dispatcher.compiler), Arc::clone(dispatcher));
    dispatcher.wake_threads(
        dispatcher.deliver_input(Output::Router(RouterInput::SetCompiler(Arc::clone(&compiler)))),
    );
    let budget = Arc::clone(&dispatcher.top_level_budgets.workers);
    compiler.set_sampler(move |call| {
        // The call has not committed yet, so on this version it usually takes the same path.
        if let Some(version) = dispatcher.receiver.get_serving_version(dispatcher.read_clocks().monotonic) {
            let _ = sender.try_send((call, version));
        }
    });
    spawn_thread("rechecker", move || {
        mark_query_thread();
        let (mut interpreter, mut idle_until) = (
            Interpreter::with_compiler(SilentHost, Arc::clone(&compiler)).with_top_level_budget(budget),
            Instant::now(),
        );
        loop {
            let RunCounts { compiled, bailed_out, quickjs } = compiler.count_runs();
            for (engine, count) in [("compiled", compiled), ("bailed_out", bailed_out), ("quickjs", quickjs)]
            {
                let counter = runs.with_label_values(&[engine]);
                counter.inc_by(count - counter.get());
            }
            is_enabled.set(compiler.is_enabled().into());
            let (sample, started_at) = (samples.recv_timeout(METRICS_INTERVAL), Instant::now());
            if let Some((call, version)) = sample.ok().filter(|_| started_at >= idle_until) {
                match call.recheck(&mut interpreter, &version) {
                    Comparison::Equal => equal_count.inc(),
                    Comparison::Skipped => skipped_count.inc(),
                    Comparison::Different { .. } => different_count.inc(),
                }
                idle_until = Instant::now() + started_at.elapsed() * IDLE_TIME_FACTOR;
            }
        }
    });
}

//! Compares ways of writing one room's events to many sockets, without the rest of the gateway.
//! `journal/fan-out.md` has the results.
//!
//! `cargo run --release -p curlew-gateway --example write_strategies -- STRATEGY FRAME_BYTES INTERVAL_MS`

#[cfg(target_os = "linux")]
fn main() {
    linux::run_comparison();
}

#[cfg(not(target_os = "linux"))]
fn main() {
    eprintln!("this comparison needs Linux");
}

#[cfg(target_os = "linux")]
mod linux {
    use std::fs::File;
    use std::io::{IoSlice, Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;
    use std::process::Command;
    use std::thread;
    use std::time::Duration;

    use io_uring::{IoUring, opcode, types};
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    use rustix::time::{ClockId, clock_gettime};
    use tokio::io::AsyncWriteExt;

    const LISTENER_COUNT: usize = 10_000;
    const THREAD_COUNT: usize = 4;
    const EVENT_COUNT: usize = 1_500;
    const EVENT_INTERVAL: Duration = Duration::from_millis(2);

    fn read_clock(clock: ClockId) -> Duration {
        clock_gettime(clock).try_into().unwrap()
    }

    fn sleep_until(time: Duration) {
        thread::sleep(time.saturating_sub(read_clock(ClockId::Monotonic)));
    }

    /// Every event's frame, which starts with its scheduled time in nanoseconds.
    struct Room {
        frames: Vec<u8>,
        frame_bytes: usize,
        started_at: Duration,
    }

    pub fn run_comparison() {
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
        let arguments: Vec<String> = std::env::args().collect();
        let [program, strategy, frame_text, parameter] = &arguments[..] else {
            panic!("expected tasks|send|copy|writev|uring|sendfile FRAME_BYTES INTERVAL_MS");
        };
        let frame_bytes = frame_text.parse().unwrap();
        if strategy == "listen" {
            return run_listeners(parameter, frame_bytes);
        }
        let interval = Duration::from_millis(parameter.parse().unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        socket2::SockRef::from(&listener).listen(16_384).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let mut child = Command::new(program).args(["listen", frame_text, &address]).spawn().unwrap();
        let streams: Vec<TcpStream> = listener.incoming().take(LISTENER_COUNT).map(Result::unwrap).collect();
        streams.iter().for_each(|stream| stream.set_nodelay(true).unwrap());

        let started_at = read_clock(ClockId::Monotonic) + Duration::from_millis(200);
        let mut frames = vec![0; EVENT_COUNT * frame_bytes];
        for (index, frame) in frames.chunks_mut(frame_bytes).enumerate() {
            let time_ns = (started_at + EVENT_INTERVAL * index as u32).as_nanos() as u64;
            frame[..8].copy_from_slice(&time_ns.to_le_bytes());
        }
        let room = &*Box::leak(Box::new(Room { frames, frame_bytes, started_at }));
        let cpu_before = read_clock(ClockId::ProcessCPUTime);
        let cpu_after = if strategy == "tasks" {
            run_tasks(streams, room, interval)
        } else {
            thread::scope(|scope| {
                for streams in streams.chunks(LISTENER_COUNT / THREAD_COUNT) {
                    scope.spawn(move || run_sweeps(strategy, streams, room, interval));
                }
            });
            read_clock(ClockId::ProcessCPUTime)
        };
        assert!(child.wait().unwrap().success());
        let core_count = (cpu_after - cpu_before).div_duration_f64(EVENT_INTERVAL * EVENT_COUNT as u32);
        println!("{core_count:.2} cores: {strategy} {frame_bytes} B {interval:?}");
    }

    /// A task and a queue per connection. A task writes all that is queued, then sleeps for `interval`.
    fn run_tasks(streams: Vec<TcpStream>, room: &'static Room, interval: Duration) -> Duration {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(THREAD_COUNT)
            .enable_all()
            .build()
            .unwrap();
        let spawn_task = |stream: TcpStream| {
            let (sender, mut receiver) = tokio::sync::mpsc::channel::<&[u8]>(EVENT_COUNT);
            let task = runtime.spawn(async move {
                stream.set_nonblocking(true).unwrap();
                let (mut stream, mut frames) = (tokio::net::TcpStream::from_std(stream).unwrap(), Vec::new());
                while receiver.recv_many(&mut frames, EVENT_COUNT).await > 0 {
                    stream.write_all(&frames.concat()).await.unwrap();
                    frames.clear();
                    if !interval.is_zero() {
                        tokio::time::sleep(interval).await;
                    }
                }
                stream
            });
            (sender, task)
        };
        let (senders, tasks): (Vec<_>, Vec<_>) = streams.into_iter().map(spawn_task).unzip();
        for (index, frame) in room.frames.chunks(room.frame_bytes).enumerate() {
            sleep_until(room.started_at + EVENT_INTERVAL * index as u32);
            senders.iter().for_each(|sender| sender.try_send(frame).unwrap());
        }
        drop(senders);
        let _streams: Vec<_> = tasks.into_iter().map(|task| runtime.block_on(task).unwrap()).collect();
        read_clock(ClockId::ProcessCPUTime)
    }

    /// Writes to an equal share of `streams` after each event, so that a sweep takes `interval`.
    fn run_sweeps(strategy: &str, streams: &[TcpStream], room: &Room, interval: Duration) {
        let step_count = interval.div_duration_f64(EVENT_INTERVAL) as usize;
        let mut ring = (strategy == "uring").then(|| IoUring::new(256).expect("the kernel refused io_uring"));
        let mut file = File::from(rustix::fs::memfd_create("room", rustix::fs::MemfdFlags::CLOEXEC).unwrap());
        file.write_all(&room.frames).unwrap();
        let mut scratch = Vec::new();
        for step in 0..EVENT_COUNT + step_count - 1 {
            sleep_until(room.started_at + EVENT_INTERVAL * step as u32);
            let start = (step + 1).saturating_sub(step_count) * room.frame_bytes;
            let bytes = &room.frames[start..(step + 1).min(EVENT_COUNT) * room.frame_bytes];
            let share = streams.iter().skip(step % step_count).step_by(step_count);
            if let Some(ring) = &mut ring {
                submit_sends(ring, share, bytes);
                continue;
            }
            for mut stream in share {
                let written_bytes = match strategy {
                    "send" => stream.write(bytes).unwrap(),
                    "copy" => {
                        bytes.clone_into(&mut scratch);
                        stream.write(&scratch).unwrap()
                    }
                    "writev" => {
                        let slices: Vec<_> = bytes.chunks(room.frame_bytes).map(IoSlice::new).collect();
                        stream.write_vectored(&slices).unwrap()
                    }
                    "sendfile" => {
                        rustix::fs::sendfile(stream, &file, Some(&mut (start as u64)), bytes.len()).unwrap()
                    }
                    _ => panic!("unknown strategy {strategy}"),
                };
                assert_eq!(written_bytes, bytes.len());
            }
        }
    }

    #[allow(unsafe_code, reason = "io_uring has no safe way to submit")]
    fn submit_sends<'a>(ring: &mut IoUring, streams: impl Iterator<Item = &'a TcpStream>, bytes: &[u8]) {
        let mut send_count = 0;
        for stream in streams {
            let entry = opcode::Send::new(types::Fd(stream.as_raw_fd()), bytes.as_ptr(), bytes.len() as u32);
            // SAFETY: the room's frames are leaked, so they outlive every send.
            unsafe { ring.submission().push(&entry.build()) }.unwrap();
            send_count += 1;
        }
        ring.submit_and_wait(send_count).unwrap();
        ring.completion().for_each(|entry| assert_eq!(entry.result(), bytes.len() as i32));
    }

    fn run_listeners(address: &str, frame_bytes: usize) {
        let histograms: Vec<_> = thread::scope(|scope| {
            let threads = [(); THREAD_COUNT].map(|()| scope.spawn(|| read_frames(address, frame_bytes)));
            threads.map(|thread| thread.join().unwrap()).into()
        });
        let mut delivery_count = 0;
        let p99_ms = (0..histograms[0].len()).position(|latency_ms| {
            delivery_count += histograms.iter().map(|counts| counts[latency_ms]).sum::<usize>();
            delivery_count >= LISTENER_COUNT * EVENT_COUNT / 100 * 99
        });
        print!("p99 {} ms, ", p99_ms.unwrap() + 1);
    }

    /// Checks that each listener gets every frame in order, and counts the deliveries by milliseconds of latency.
    fn read_frames(address: &str, frame_bytes: usize) -> Vec<usize> {
        let mut poll = mio::Poll::new().unwrap();
        let open_listener = |index| {
            let stream = TcpStream::connect(address).unwrap();
            stream.set_nonblocking(true).unwrap();
            let mut stream = mio::net::TcpStream::from_std(stream);
            poll.registry().register(&mut stream, mio::Token(index), mio::Interest::READABLE).unwrap();
            (stream, Vec::new(), None)
        };
        let mut listeners: Vec<_> = (0..LISTENER_COUNT / THREAD_COUNT).map(open_listener).collect();
        let (mut events, mut buffer) = (mio::Events::with_capacity(1024), vec![0; 4 << 20]);
        let (mut counts, mut remaining_count) = (vec![0; 60_000], listeners.len() * EVENT_COUNT);
        while remaining_count > 0 {
            poll.poll(&mut events, None).unwrap();
            for event in &events {
                let (stream, partial_frame, last_time_ns) = &mut listeners[event.token().0];
                let Ok(byte_count) = stream.read(&mut buffer[partial_frame.len()..]) else { continue };
                buffer[..partial_frame.len()].copy_from_slice(partial_frame);
                let frames = buffer[..partial_frame.len() + byte_count].chunks_exact(frame_bytes);
                frames.remainder().clone_into(partial_frame);
                let now_ns = read_clock(ClockId::Monotonic).as_nanos() as u64;
                for frame in frames {
                    let time_ns = u64::from_le_bytes(*frame.first_chunk().unwrap());
                    let previous_ns = last_time_ns.replace(time_ns);
                    assert!(previous_ns.is_none_or(|ns| time_ns - ns == EVENT_INTERVAL.as_nanos() as u64));
                    counts[((now_ns - time_ns) / 1_000_000).min(59_999) as usize] += 1;
                    remaining_count -= 1;
                }
            }
        }
        counts
    }
}

//! Cron schedules, at and around changes of the clock.

use curlew_types::{CronSchedule, ScheduleError, find_time_zone};
use jiff::Timestamp;

fn create_schedule(expression: &str, time_zone: &str) -> CronSchedule {
    CronSchedule { expression: expression.into(), time_zone: time_zone.into() }
}

fn parse_time_ms(text: &str) -> u64 {
    text.parse::<Timestamp>().unwrap().as_millisecond() as u64
}

/// Checks that `times` are consecutive occurrences, from any instant between them.
#[track_caller]
fn check_occurrences(expression: &str, time_zone: &str, times: &[&str]) {
    let schedule = create_schedule(expression, time_zone);
    for pair in times.windows(2) {
        let (previous_ms, next_ms) = (parse_time_ms(pair[0]), parse_time_ms(pair[1]));
        for time_ms in (previous_ms..next_ms).step_by(299_999).chain([next_ms - 1]) {
            assert_eq!(schedule.find_next_ms(time_ms), Ok(next_ms), "from {time_ms}, expected {}", pair[1]);
        }
    }
}

#[test]
fn a_daily_time_occurs_once_on_both_transition_days() {
    let spring = ["2026-03-07T02:30-05:00", "2026-03-08T03:00-04:00", "2026-03-09T02:30-04:00"];
    check_occurrences("30 2 * * *", "America/New_York", &spring);
    let autumn = ["2026-10-31T01:30-04:00", "2026-11-01T01:30-04:00", "2026-11-02T01:30-05:00"];
    check_occurrences("30 1 * * *", "America/New_York", &autumn);
    let listed = ["2026-10-24T14:30+02:00", "2026-10-25T02:30+02:00", "2026-10-25T14:30+01:00"];
    check_occurrences("30 2,14 * * *", "Europe/Paris", &listed);
    let midnight = ["2026-09-05T00:00-04:00", "2026-09-06T01:00-03:00", "2026-09-07T00:00-03:00"];
    check_occurrences("@daily", "America/Santiago", &midnight);
}

#[test]
fn a_wildcard_hour_follows_the_clock() {
    let spring = ["2026-03-08T01:30-05:00", "2026-03-08T03:30-04:00"];
    check_occurrences("30 * * * *", "America/New_York", &spring);
    let autumn = [
        "2026-11-01T01:00-04:00",
        "2026-11-01T01:30-04:00",
        "2026-11-01T01:00-05:00",
        "2026-11-01T01:30-05:00",
        "2026-11-01T02:00-05:00",
    ];
    check_occurrences("*/30 * * * *", "America/New_York", &autumn);
}

#[test]
fn every_daily_time_occurs_once_on_every_day_of_a_year() {
    for name in
        ["Europe/London", "Australia/Lord_Howe", "America/Havana", "Africa/Casablanca", "Asia/Kolkata"]
    {
        for (hour, minute) in (0..4).flat_map(|hour| [(hour, 0), (hour, 15), (hour, 45)]) {
            let schedule = create_schedule(&format!("{minute} {hour} * * *"), name);
            let mut time_ms = parse_time_ms("2026-01-01T12:00Z");
            let dates = [(); 366].map(|()| {
                time_ms = schedule.find_next_ms(time_ms).unwrap();
                let time = Timestamp::from_millisecond(time_ms as i64).unwrap();
                time.to_zoned_datetime(find_time_zone(name).unwrap()).date()
            });
            assert!(dates.windows(2).all(|pair| pair[0].tomorrow().unwrap() == pair[1]), "{schedule:?}");
        }
    }
}

#[test]
fn seconds_names_and_rare_dates_are_supported() {
    check_occurrences("*/15 * * * * *", "UTC", &["2026-01-01T00:00:45Z", "2026-01-01T00:01:00Z"]);
    check_occurrences("0 9 * * MON-FRI", "Asia/Tokyo", &["2026-01-02T09:00+09:00", "2026-01-05T09:00+09:00"]);
    check_occurrences("0 0 L * *", "UTC", &["2026-01-31T00:00Z", "2026-02-28T00:00Z"]);
    let leap_day_ms = create_schedule("0 0 29 2 *", "UTC").find_next_ms(parse_time_ms("2026-01-01T00:00Z"));
    assert_eq!(leap_day_ms, Ok(parse_time_ms("2028-02-29T00:00Z")));
}

#[test]
fn an_unusable_schedule_is_refused() {
    let find_error =
        |expression, time_zone| create_schedule(expression, time_zone).find_next_ms(0).unwrap_err();
    let too_long = "1,".repeat(200);
    for expression in ["", "* * * *", "60 * * * *", "*/0 * * * *", "0 0 * * * * 2030", "é * * * *", &too_long]
    {
        assert!(
            matches!(find_error(expression, "UTC"), ScheduleError::InvalidExpression { .. }),
            "{expression}"
        );
    }
    assert!(matches!(find_error("0 0 30 2 *", "UTC"), ScheduleError::NoOccurrence(_)));
    assert!(matches!(find_error("* * * * *", "Mars/Olympus"), ScheduleError::UnknownTimeZone(_)));
    assert!(create_schedule("* * * * *", "UTC").find_next_ms(u64::MAX).is_err());
}

proptest::proptest! {
    #[test]
    fn any_expression_is_refused_or_occurs_later(expression in "([0-9*?LW#+/,é-]{1,4} ){4,5}[0-7*L#+]{1,3}") {
        let time_ms = parse_time_ms("2026-03-29T00:59Z");
        let next_ms = create_schedule(&expression, "Europe/Paris").find_next_ms(time_ms);
        assert!(next_ms.ok().is_none_or(|next_ms| next_ms > time_ms));
    }
}

#[test]
fn a_skipped_time_runs_at_the_change_although_that_is_on_the_next_day() {
    let times = ["2026-03-27T23:30-02:00", "2027-03-28T00:00-01:00", "2028-03-27T23:30-01:00"];
    let schedule = create_schedule("30 23 27 3 *", "America/Nuuk");
    for pair in times.windows(2) {
        assert_eq!(schedule.find_next_ms(parse_time_ms(pair[0])), Ok(parse_time_ms(pair[1])));
    }
    let saturdays = ["2027-03-20T23:30-02:00", "2027-03-28T00:00-01:00", "2027-04-03T23:30-01:00"];
    check_occurrences("30 23 * * SAT", "America/Nuuk", &saturdays);
}

#[test]
fn a_range_from_sunday_to_sunday_is_one_day() {
    for weekdays in ["0-SUN", "sun-sun", "0-0", "7-SUN", "0,00-SUN/1"] {
        check_occurrences(&format!("0 0 * * {weekdays}"), "UTC", &["2026-01-04T00:00Z", "2026-01-11T00:00Z"]);
    }
    check_occurrences(
        "0 0 * * SAT-SUN",
        "UTC",
        &["2026-01-03T00:00Z", "2026-01-04T00:00Z", "2026-01-10T00:00Z"],
    );
}

/// A search through each skipped second would take minutes for these.
#[test]
fn an_expression_that_matches_only_skipped_times_is_refused_promptly() {
    let (schedule, start) =
        (create_schedule("* * 2 * MAR SUN#2", "America/New_York"), std::time::Instant::now());
    for _ in 0..100 {
        let result = schedule.find_next_ms(parse_time_ms("2026-01-01T00:00Z"));
        assert!(matches!(result, Err(ScheduleError::NoOccurrence(_))), "{result:?}");
        assert!(start.elapsed().as_secs() < 20);
    }
}

#[test]
fn a_date_needs_both_day_fields_if_either_starts_with_a_wildcard() {
    type Field = (&'static str, fn(i8) -> bool);
    let days: [Field; 9] = [
        ("*", |_| true),
        ("*/1", |_| true),
        ("*/2", |day| day % 2 == 1),
        ("*/10,5", |day| day % 10 == 1 || day == 5),
        ("5,*/10", |day| day % 10 == 1 || day == 5),
        ("*,5", |_| true),
        ("1-31", |_| true),
        ("1-31/2", |day| day % 2 == 1),
        ("1-7", |day| day <= 7),
    ];
    let weekdays: [Field; 8] = [
        ("*", |_| true),
        ("*/1", |_| true),
        ("*/2", |weekday| weekday % 2 == 0),
        ("*/7", |weekday| weekday == 0),
        ("1,*/3", |weekday| weekday % 3 == 0 || weekday == 1),
        ("0-7", |_| true),
        ("1-7/2", |weekday| weekday % 2 == 1 || weekday == 0),
        ("FRI", |weekday| weekday == 5),
    ];
    let start_ms = parse_time_ms("2026-01-01T00:00Z");
    for ((day, has_day), (weekday, has_weekday)) in
        days.iter().flat_map(|day| weekdays.map(|weekday| (day, weekday)))
    {
        for time_fields in ["0 0", "*/60 0  0"] {
            let schedule = create_schedule(&format!("{time_fields} {day} *\t{weekday} "), "UTC");
            let min_match_count = if day.starts_with('*') || weekday.starts_with('*') { 2 } else { 1 };
            let mut time_ms = start_ms - 1;
            for (index, date) in (0..365).zip(jiff::civil::date(2026, 1, 1).series(jiff::Span::new().days(1)))
            {
                let matches = [has_day(date.day()), has_weekday(date.weekday().to_sunday_zero_offset())];
                if matches.into_iter().filter(|is_match| *is_match).count() >= min_match_count {
                    time_ms = schedule.find_next_ms(time_ms).unwrap();
                    assert_eq!(time_ms, start_ms + index * 86_400_000, "{schedule:?}, expected {date}");
                }
            }
        }
    }
}

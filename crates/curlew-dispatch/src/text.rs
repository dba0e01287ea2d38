//! Generates names, addresses and notes that vary as real ones do.

use rand::Rng;
use rand::seq::IndexedRandom;

const SYLLABLES: &str = "al an ar ash bel ber bro cal car cas dal den dor el en fair fel gar glen hal har \
    hol ing ken kir lan lei lin mar mer mil mon nor oak or pel ral ren ros sal sel shel stan ter thorn ton \
    val ver wal wes win wood yar";
const STREET_KINDS: &[&str] =
    &["Street", "Road", "Avenue", "Lane", "Way", "Square", "Drive", "Court", "Quay"];
const INSTRUCTIONS: &[&str] = &[
    "Ring twice, ask for",
    "Leave with",
    "Fragile, hand to",
    "Call on arrival:",
    "Side door, sign by",
    "Keep upright. For",
    "Reception, attn.",
    "Chilled, deliver to",
];

static SYLLABLE_LIST: std::sync::LazyLock<Vec<&str>> =
    std::sync::LazyLock::new(|| SYLLABLES.split_whitespace().collect());

fn choose_text(rng: &mut impl Rng, texts: &[&'static str]) -> &'static str {
    texts.choose(rng).expect("the lists of texts are not empty")
}

/// Returns a capitalized word of two or three syllables.
pub fn generate_name(rng: &mut impl Rng) -> String {
    let mut name: String = (0..rng.random_range(2..=3)).map(|_| choose_text(rng, &SYLLABLE_LIST)).collect();
    name[..1].make_ascii_uppercase();
    name
}

/// Returns a street address, a third of them with a flat number.
pub fn generate_address(rng: &mut impl Rng) -> String {
    let (number, street) = (rng.random_range(1..400), generate_name(rng));
    let kind = choose_text(rng, STREET_KINDS);
    if rng.random_ratio(1, 3) {
        format!("{number} {street} {kind}, flat {}", rng.random_range(1..60))
    } else {
        format!("{number} {street} {kind}")
    }
}

/// Returns delivery instructions. The share of empty ones makes a job's row average 133 bytes.
pub fn generate_note(rng: &mut impl Rng) -> String {
    if rng.random_ratio(31, 100) {
        return String::new();
    }
    let (instruction, name) = (choose_text(rng, INSTRUCTIONS), generate_name(rng));
    format!("{instruction} {name}, code {:04}", rng.random_range(0..10_000))
}

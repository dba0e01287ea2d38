//! Lays out zones on the map, and generates their rows, points and orders.

use rand::Rng;

use crate::{Degrees, JobId, Order, ZoneId, ZoneRow, text};

const ZONES_PER_GRID_ROW: u32 = 3;
const ZONE_HEIGHT_DEGREES: f64 = 0.016;
const ZONE_WIDTH_DEGREES: f64 = 0.024;

/// A zone's rectangle on the map.
#[derive(Clone, Copy, Debug)]
pub struct ZoneArea {
    /// The zone.
    pub id: ZoneId,
    /// The number of consecutive zone ids that form one city.
    pub zones_per_city: u32,
}

impl ZoneArea {
    /// Returns the index of the zone's city.
    pub fn get_city(self) -> u32 {
        self.id / self.zones_per_city
    }

    /// Returns the point that is `north` and `east` zone sizes away from the center.
    fn locate_point(self, north: f64, east: f64) -> (Degrees, Degrees) {
        let (city, index) = (self.get_city(), self.id % self.zones_per_city);
        let row = f64::from(index / ZONES_PER_GRID_ROW) + north;
        let column = f64::from(index % ZONES_PER_GRID_ROW) + east;
        let lat = 48.0 - f64::from(city % 30) + row * ZONE_HEIGHT_DEGREES;
        let lng = 11.0 + f64::from(city / 30 % 160) + column * ZONE_WIDTH_DEGREES;
        let round = |degrees: f64| Degrees((degrees * 1e6).round() / 1e6);
        (round(lat), round(lng))
    }

    /// Returns the latitude and the longitude of a random point in the zone.
    pub fn sample_point(self, rng: &mut impl Rng) -> (Degrees, Degrees) {
        self.locate_point(rng.random_range(-0.5..0.5), rng.random_range(-0.5..0.5))
    }

    /// Returns the zone's row, with a random name.
    pub fn generate_row(self, rng: &mut impl Rng) -> ZoneRow {
        let (lat, lng) = self.locate_point(0.0, 0.0);
        ZoneRow { id: self.id, city: self.get_city(), name: text::generate_name(rng), lat, lng }
    }

    /// Returns a random order in the zone.
    pub fn generate_order(self, rng: &mut impl Rng, id: JobId, timeout_ms: u32) -> Order {
        let (lat, lng) = self.sample_point(rng);
        let (address, note) = (text::generate_address(rng), text::generate_note(rng));
        let fee_cents = rng.random_range(350..4_000);
        Order { id, zone: self.id, address, note, lat, lng, fee_cents, timeout_ms }
    }
}

/// Returns a random first name and surname.
pub fn generate_driver_name(rng: &mut impl Rng) -> String {
    format!("{} {}", text::generate_name(rng), text::generate_name(rng))
}

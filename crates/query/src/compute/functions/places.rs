//! Places on the Earth.

use super::Body::Each;
use super::{Call, Definition, Gives, Takes, define};
use crate::compute::decimal::{of_double, round};
use crate::compute::value::Value;

const MEAN_RADIUS_KM: f64 = 6371.0088;

pub(super) const ALL: &[Definition] =
    &[define("distance", &[Takes::Number; 4], Gives::Number, Each(distance))];

/// Kilometres along a great circle, to the metre. Each place is a latitude and a longitude, in degrees.
fn distance(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    let angle = |at: usize, most: f64| {
        Some(of[at].number()?.to_f64()).filter(|degrees| degrees.abs() <= most).map(f64::to_radians)
    };
    let ((sin_a, cos_a), (sin_b, cos_b)) = (angle(0, 90.0)?.sin_cos(), angle(2, 90.0)?.sin_cos());
    let (sin_turn, cos_turn) = (angle(3, 360.0)? - angle(1, 360.0)?).sin_cos();
    // Vincenty's form, since the haversine loses digits between opposite places.
    let across = (cos_b * sin_turn).hypot(cos_a * sin_b - sin_a * cos_b * cos_turn);
    let along = sin_a * sin_b + cos_a * cos_b * cos_turn;
    round(of_double(MEAN_RADIUS_KM * across.atan2(along))?, 3).map(Value::Number)
}

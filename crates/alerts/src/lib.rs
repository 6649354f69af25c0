//! Stores rules and alerts, counts matches and delivers notifications.

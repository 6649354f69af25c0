//! One node: its services, its HTTP API and its page.

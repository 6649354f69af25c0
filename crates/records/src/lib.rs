//! Turns log files into blocks of records with fields and times.

//! Whole clusters in one process, on paused time: real catalog, segments and workers, seeded faults.

mod answers;
mod bounds;
mod confined;
mod estate;
mod faults;
mod filters;
mod gone_files;
mod large_tables;
mod lengthened;
mod limits;
mod logs;
mod misreadings;
mod overload;
mod peak;
mod resident;
mod rig;
mod rounds;
mod routers;
mod snapshots;
mod summaries;
mod surroundings;
mod year;
mod zones;

# A slow link never finished an upload

**Showed.** At 8 Mbit/s a segment of 40 MB was sent again and again.

**Cause.** Every request had 30 s in all.

**Fix.** A request is given up once less than 32 KiB has moved for 30 s (`store/src/s3/silence.rs`). Through a proxy the
client does not show an upload's progress, so it gets 30 s for each MiB.

That alone did not help: hedges of the upload shared the link with it, and 117 MB were sent in vain. So none is sent while
the body is still going out, which through a proxy is not known.

**Test.** `an_upload_takes_as_long_as_it_moves_and_a_silent_server_is_given_up` in `store/src/s3/pool.rs`, and the first test in
`silence.rs`, which fail if time is counted from the start. `through_a_proxy_a_request_gets_time_for_its_size` and
`a_request_is_overtaken_only_once_it_has_stopped_moving` in `hedge.rs` show the other two parts, and fail without them.

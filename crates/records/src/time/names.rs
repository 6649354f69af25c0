//! What a field's name says about the time in it.

/// Lower-case words at the start of a name's own: `expir` is `expiresAt` and `EXPIRY_DATE`. One that ends in `$` is a
/// whole word.
type Stems = &'static [&'static str];

/// A time that is not when anything in the log happened.
const NOT_THE_EVENT: Stems = &[
    "expir",
    "exp$",
    "birth",
    "born$",
    "dob$",
    "valid$",
    "validity",
    "validfrom",
    "validto",
    "until",
    "after$",
    "before$",
    "notafter",
    "notbefore",
    "nbf$",
    "deadline",
    "due$",
    "schedul",
    "renew",
    "next$",
    "previous",
    "prev$",
    "compil",
    "build$",
    "built$",
    "boot$",
    "hire",
    "retain",
    "retention",
    "release",
    "eol$",
    "since$",
];
/// Things that have dates of their own, beside the event's.
const SUBJECTS: Stems = &[
    "user", "account", "actor", "member", "profile", "customer", "employee", "owner", "device", "file$",
    "domain", "cert", "x509", "licen", "password", "pwd", "parent", "token", "agent", "host$",
];
/// What such a thing's own dates are called.
const LIFE: Stems =
    &["creat", "regist", "join", "modif", "chang", "updat", "last", "first", "issu", "install"];
const THE_EVENT: Stems = &[
    "event$",
    "eventtime",
    "occur",
    "happen",
    "timestamp",
    "log$",
    "logged",
    "logtime",
    "generated",
    "detect",
    "activity",
];
const LESS_LIKELY: Stems = &[
    "first$",
    "last",
    "modif",
    "updat",
    "ingest",
    "index",
    "processed",
    "export",
    "threat",
    "enrol",
    "regist",
    "install",
    "issu",
    "join",
    "end$",
    "ended",
];
/// What is done to or by a subject, and so is the event where a record also has the subject's own dates.
const DEEDS: Stems = &[
    "login", "logon", "signin", "access", "audit", "observ", "record", "request", "alert", "action", "receiv",
];
/// Those of the less likely that may lie any time before the event.
const EARLIER: Stems = &["first$", "modif", "threat", "enrol", "regist", "install", "issu", "join"];
/// After `last`, these date the latest of the events that a record sums up.
const SIGHTINGS: Stems =
    &["seen", "observ", "updat", "event", "occur", "detect", "activ", "time", "packet", "switched"];
const A_TIME: Stems =
    &["t$", "ts$", "at$", "epoch", "unix", "when$", "created$", "seen$", "occurred$", "received$", "logged$"];
const A_DURATION: Stems = &[
    "uptime",
    "runtime",
    "lifetime",
    "downtime",
    "update$",
    "duration",
    "elapsed",
    "taken",
    "latency",
    "cpu",
    "total",
    "response",
    "processing",
    "exec",
    "wait",
    "idle",
    "timeout",
    "count$",
    "id$",
];

/// These name a duration where the value is only a clock, as in `Talk Time` and `Time to resolve`.
const TIME_SPENT: Stems = &[
    "length", "spent", "talk$", "hold$", "ring$", "queue$", "wrap", "handl", "billable", "billed", "average",
    "avg$", "to$",
];

/// A field's key and those above it, in words.
pub(crate) struct Name {
    /// Each word in lower case, between `^` and `$`.
    words: Vec<u8>,
    /// Where the words of the field's own key end. Its parents' follow.
    own: usize,
}

impl Name {
    /// The field's own key comes first.
    pub fn new<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Self {
        let (mut words, mut own) = (Vec::with_capacity(64), 0);
        for key in keys {
            // A wrapper such as MongoDB's says nothing, so the key above it is the field's own.
            if own == 0 && matches!(key, b"$date" | b"$numberLong" | b"seconds" | b"_seconds" | b"value") {
                continue;
            }
            let mut last = b' ';
            for (at, &byte) in key.iter().enumerate().take(64).chain([(usize::MAX, &b' ')]) {
                let is_hump = byte.is_ascii_uppercase()
                    && (last.is_ascii_lowercase() || key.get(at + 1).is_some_and(u8::is_ascii_lowercase));
                let [was_inside, is_inside] = [last, byte].map(|it| it.is_ascii_alphanumeric());
                words.extend((was_inside && (is_hump || !is_inside)).then_some(b'$'));
                words.extend((is_inside && (is_hump || !was_inside)).then_some(b'^'));
                words.extend(is_inside.then_some(byte.to_ascii_lowercase()));
                last = byte;
            }
            own = if own == 0 { words.len() } else { own };
        }
        Self { words, own }
    }

    fn own(&self) -> &[u8] {
        &self.words[..self.own]
    }

    pub fn is_not_the_event(&self) -> bool {
        has(&self.words, NOT_THE_EVENT)
            || has(&self.words, SUBJECTS) && has(self.own(), LIFE) && !self.is_event()
    }

    fn is_event(&self) -> bool {
        has(self.own(), &["event$"])
    }

    /// Enough to take a number for a time.
    pub fn says_time(&self) -> bool {
        let ends_so =
            |word: &[u8]| [&b"time$"[..], b"stamp$", b"date$"].iter().any(|end| word.ends_with(end));
        (words(self.own()).any(ends_so) || has(self.own(), A_TIME)) && !has(self.own(), A_DURATION)
    }

    /// Enough to take a date with no clock for the event's.
    pub fn says_only_date(&self) -> bool {
        matches!(self.own(), b"^date$" | b"^day$") || has(self.own(), THE_EVENT)
    }

    pub fn says_utc(&self) -> bool {
        has(self.own(), &["utc", "gmt$"])
    }

    pub fn names_the_event(&self) -> bool {
        (has(self.own(), THE_EVENT) || has(self.own(), DEEDS))
            && self.rank() >= 0
            && !has(self.own(), LESS_LIKELY)
    }

    pub fn names_only_a_deed(&self) -> bool {
        has(self.own(), DEEDS) && !has(self.own(), THE_EVENT)
    }

    pub fn is_earlier_moment(&self) -> bool {
        let own = self.own();
        let is_detection = has(own, &["detect", "occur"]) && !has(own, &["first$"]);
        has(own, EARLIER) && !is_detection || has(own, &["last"]) && own != b"^last$" && !has(own, SIGHTINGS)
    }

    pub fn says_duration(&self) -> bool {
        has(self.own(), A_DURATION) || has(self.own(), TIME_SPENT)
    }

    /// Whether the two differ only in saying date or time, as `Login Date` and `Login Time` do.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        let (ours, theirs) = (words(self.own()), words(other.own()));
        let is_own_word = |word: &&[u8]| !matches!(*word, b"date$" | b"day$" | b"time$" | b"clock$");
        ours.filter(is_own_word).eq(theirs.filter(is_own_word))
    }

    /// Higher is likelier to be the event's time.
    pub fn rank(&self) -> i32 {
        4 * i32::from(has(self.own(), THE_EVENT)) + 2 * i32::from(self.says_time())
            - i32::from(has(self.own(), &["creat", "start"]))
            - 5 * i32::from(has(self.own(), LESS_LIKELY))
            - 5 * i32::from(has(&self.words, SUBJECTS))
    }
}

pub(crate) fn is_name_of_time(key: &[u8]) -> bool {
    Name::new([key].into_iter()).says_time()
}

fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|&byte| byte == b'^').filter(|word| !word.is_empty())
}

fn has(text: &[u8], stems: Stems) -> bool {
    words(text).any(|word| {
        stems.iter().any(|stem| stem.as_bytes()[0] == word[0] && word.starts_with(stem.as_bytes()))
    })
}

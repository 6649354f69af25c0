//! What differs between the releases' readings of a log.
//!
//! A search parses a block again, and must get the records, times and fields that the block's index was made from. Logs
//! are too large to convert at an upgrade, so each block names its [`Edition`], and keeps it until it is indexed again.
//!
//! Only this module knows which release read what. A parser asks whether the block's edition has a [`Change`], and code
//! that only earlier editions run is in files named `older.rs`. To change a reading after a release, add an edition, a
//! change that it brings with its [`Trace`]s, and a format of resume points. To retire an edition, delete the changes that
//! all others have.

use spoor_model::Reading;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Edition {
    /// That of 0.1.0 and 0.2.0.
    First,
    /// That of the builds of 0.3.0-dev whose `Reading::VERSION` is 1.
    Second,
    /// That of 0.3.0.
    Third,
    /// That of format 4.
    Fourth,
    /// That of 0.4.0.
    Fifth,
    /// That of 0.5.0.
    Sixth,
    #[default]
    Seventh,
}

impl Edition {
    /// Oldest first.
    #[cfg(test)]
    pub const ALL: [Self; 7] =
        [Self::First, Self::Second, Self::Third, Self::Fourth, Self::Fifth, Self::Sixth, Self::Seventh];
    /// For a time that only shows where a header, a page or a table ends. Further spellings must not move those ends.
    pub const OF_STRUCTURE: Self = Self::Third;
    /// Likewise for the ends of a `log_format`'s columns, and of the words around an access log's time.
    pub const OF_LOG_FORMATS: Self = Self::Fourth;
    /// Knows only those abbreviations of zones that are nobody's name for a host.
    pub const OF_FEW_ZONES: Self = Self::First;

    /// For a file that is read now, by this [`Reading::version`].
    pub fn of_reading(version: u16) -> Self {
        match version {
            ..=Reading::OF_FORMAT_4 => Self::Fourth,
            Reading::OF_FORMAT_5 => Self::Fifth,
            Reading::OF_FORMAT_6 => Self::Sixth,
            _ => Self::Seventh,
        }
    }

    #[inline(always)]
    pub fn has(self, change: Change) -> bool {
        self >= change.first_edition()
    }

    #[inline(always)]
    pub fn lacks(self, change: Change) -> bool {
        !self.has(change)
    }
}

/// How an upgrade finds the files that a change may read otherwise, so that they go first. It may find too many.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trace {
    /// A block has one text out of each list, as whole words in any case.
    Words(&'static [&'static [&'static str]]),
    /// A block is framed so, and lacks one of these words.
    FramedWithout(Framing, &'static [&'static str]),
    /// The ledger says that it has garbled records, or that it ends inside one.
    ReadInPart,
    /// It is framed as JSON, and the ledger counts records of it that lack their time or their fields.
    MalformedJson,
    /// It has a line from long before it landed, and its source has a retention.
    LongBeforeItsFile,
    /// Likewise, whatever the retention, and the ledger notes a time of it as being in no usual place.
    LongPastMention,
    /// The ledger notes all of these [forms](crate::Forms) for it, and one of its blocks is framed so. A file for which it notes
    /// no forms waits for the last pass.
    Forms(&'static [&'static str], Framing),
    /// Nothing shows these lines, so they wait for the last pass. docs/upgrading.md must name them in these words.
    Missing(&'static str),
}

/// What a block's row in the index tells of how its records are cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Framing {
    Any,
    Json,
    CloudWatch,
    /// A record of text may have a line end inside it.
    SeveralLines,
    /// Its records may be the elements of a page's lists.
    Page,
}

/// One trace of one change.
#[derive(Clone, Copy)]
pub struct Difference {
    pub trace: Trace,
    change: Change,
}

impl Difference {
    /// Since [`Reading::OF_FORMAT_5`]. An earlier change may touch any file.
    pub fn all() -> impl Iterator<Item = Self> {
        TRACED.iter().flat_map(|&(change, traces)| traces.iter().map(move |&trace| Self { trace, change }))
    }

    /// Whether this [`Reading::version`] lacks the change.
    pub fn is_new_to(self, version: u16) -> bool {
        Edition::of_reading(version).lacks(self.change)
    }

    /// Whether a line may get another time by it.
    pub fn may_redate(self) -> bool {
        !matches!(
            self.change,
            Change::JoinedPieces
                | Change::KeysOfLists
                | Change::LongPastMentionsAreGuesses
                | Change::PairsEndAtCrlf
        )
    }
}

/// Lets each change be named once, under the edition that brought it. From the sixth on, it must give its traces.
macro_rules! changes {
    (
        $($early:ident: [$($untraced:ident,)*])*
        ; $($edition:ident: [$($change:ident => $traces:expr,)*])*
    ) => {
        /// Something that today's reading does, and an earlier one did not.
        #[derive(Clone, Copy)]
        pub(crate) enum Change {
            $($($untraced,)*)*
            $($($change,)*)*
        }

        const TRACED: &[(Change, &[Trace])] = {
            use Trace::*;
            &[$($((Change::$change, &$traces),)*)*]
        };

        impl Change {
            #[inline(always)]
            fn first_edition(self) -> Edition {
                match self {
                    $($(Self::$untraced)|* => Edition::$early,)*
                    $($(Self::$change)|* => Edition::$edition,)*
                }
            }
        }
    };
}

changes! {
    Second: [
        BrokenJson,
        Decoding,
        InheritedTimes,
        JsonOfAnySize,
        Leef,
        OctetCounts,
        Pages,
        SeveralTables,
        StructuredData,
        TimeInAnyField,
        VendorsTimes,
        WindowsXml,
        ZoneFields,
        ZonesOfTheWorld,
    ]
    Third: [
        AddressesBeforeShortPorts,
        AllowanceOfEachValue,
        AnyNumberOfInnerDocuments,
        CefAndLeefAsTags,
        ClientTextIsDistrusted,
        ClientsInWebErrors,
        ClockBesideDate,
        ClockWithoutDate,
        CodePages,
        CsvDialects,
        ExportedLines,
        FieldThatNamesTheEvent,
        GuessedTimes,
        JoinedDocuments,
        LabelledTimes,
        ListsAsRecords,
        LongQuotedRows,
        MixedLineEnds,
        NamedEventData,
        OddOffsets,
        PagesWithOtherMembers,
        PairsInChosenText,
        PathsKeepBackslashes,
        RegionalTimes,
        RenamedColumns,
        RenderedNames,
        RunsOfZeros,
        Santa,
        SudoCommands,
        SyslogDialects,
        W3cDialects,
        WholeValuesOfPairs,
        WrappedLines,
        WrongOctetCounts,
        ZoneInFieldName,
        ZonesInSmallLetters,
    ]
    Fourth: [
        ClientPorts,
        CloudFrontRealTime,
        DashIsAbsentInFlows,
        DoubledQuotesOfTomcat,
        EntriesAmongLabelledTimes,
        ExactCharacterCounts,
        FractionsAfterCommas,
        KernelAuditLines,
        LoggersTimeStands,
        NamedHttpHeaders,
        NamesAtSeveralLevels,
        NestedTextOfAnyFormat,
        NginxErrorsWithoutRequest,
        PairsInSudoCommands,
        RivalClients,
        RunsOfCutMessages,
        SpeltNumbers,
        TimesOfWrappedLines,
    ]
    Fifth: [
        BookkeepingIsNoLog,
        BreaksInAccounts,
        BytesOfParquet,
        CheckPointsElements,
        ClockOnTheSameDay,
        DatesInProse,
        DeepKeysOfSecurityLake,
        EndsOfWrappedLinks,
        EpochInFirstCell,
        LastOfSeveralTimes,
        NarrowMarginOfGuesses,
        PairsInCells,
        PortsAfterDots,
        SecondBytesOfCodePages,
        ZonesBeforeHosts,
    ];
    Sixth: [
        BatchesOfShippers => BATCHES,
        BreaksInPaths => [Missing(r"a word after a written `\t`, `\n` or `\r` in a path")],
        BridgedEvents => [Words(&[&["detail-type"]])],
        // Every edition reads Snappy and knows noise, but 0.4.0 itself did not.
        CompressedText => [ReadInPart],
        CutLists => [ReadInPart, MalformedJson, BROKEN_RECORDS],
        FinerSections => [],
        Guests => [Words(&[&["ext"]])],
        MostlyReturns => [Missing("lines that end in CR in a file that also has an LF near its start")],
        NamedMicrosoftProperties => [Words(&[MICROSOFTS_LISTS, &["name"]])],
        NamedPorts => [
            Words(&[&["ip", "ip6", "ipv4", "ipv6"], &["flags"], &["seq", "ack"], &["length"]]),
            Missing("a host before a named port, in tcpdump's output with no `seq` or `ack`"),
        ],
        Route53 => [Words(&[ROUTE_53_OUTCOMES])],
        SpacedBytes => [Missing("a hash with spaces between its bytes")],
        StrayQuotesInJson => [BROKEN_RECORDS],
        TimesInIds => [LongBeforeItsFile, Missing("a line of text whose first date is part of an ID")],
        TimesOfBatches => BATCHES,
        TimesOutOfPlace => [LongBeforeItsFile],
    ]
    Seventh: [
        // Nothing in the index or the ledger shows these lines, and a last pass would fetch every log for them.
        AddressesAfterNames => [],
        EventsInAzuresEnvelope => [Words(&[&["AdvancedHunting", "originalEventTimestamp"]])],
        FoldsInOctal => [Words(&[&["subject"], &["012"], &["B", "Q"], MAIL_CHARSETS])],
        IdsWithSeveralJoiners => [
            Forms(&["time-elsewhere", "text"], Framing::Any),
            Forms(&["time-elsewhere", "key-value"], Framing::Any),
        ],
        JoinedPieces => [
            Words(&[&["stdout P", "stderr P"]]),
            Words(&[&["log"], &["stream"], &["stdout", "stderr"], &["time"]]),
        ],
        // CloudTrail's files are framed as pages are, and only their events tell them apart.
        KeysOfLists => [FramedWithout(Framing::Page, &["eventVersion", "eventSource", "eventName"])],
        LongPastMentionsAreGuesses => [LongPastMention],
        // What a file that stays as it is gets from this is what it had.
        FirstTimes => [],
        PairsEndAtCrlf => [
            Forms(&["wrapper", "backslash"], Framing::Any),
            Forms(&["wrapper", "carriage-return"], Framing::Any),
            Forms(&["envelope", "backslash"], Framing::CloudWatch),
            Forms(&["carriage-return"], Framing::SeveralLines),
        ],
    ]
}

const BROKEN_RECORDS: Trace =
    Trace::Missing("a record of JSON or XML that is cut off or has unescaped quotes");
const BATCHES: [Trace; 3] = [
    Trace::Words(&[OTLP_RECORDS]),
    Trace::Words(&[&["results"], &["field"]]),
    Trace::Words(&[&["columns"], &["rows"]]),
];
pub(crate) const OTLP_RECORDS: &[&str] = &["logRecords", "log_records"];
const MAIL_CHARSETS: &[&str] = &[
    "utf",
    "iso",
    "ascii",
    "windows-1250",
    "windows-1251",
    "windows-1252",
    "koi8",
    "gb2312",
    "gbk",
    "big5",
    "shift_jis",
    "euc",
];
const MICROSOFTS_LISTS: &[&str] =
    &["Parameters", "ExtendedProperties", "DeviceProperties", "OperationProperties", "ModifiedProperties"];
/// A query's response code and its transport, which the index has as one term.
pub(crate) const ROUTE_53_OUTCOMES: &[&str] = &[
    "NOERROR UDP",
    "NOERROR TCP",
    "NXDOMAIN UDP",
    "NXDOMAIN TCP",
    "SERVFAIL UDP",
    "SERVFAIL TCP",
    "REFUSED UDP",
    "REFUSED TCP",
    "FORMERR UDP",
    "FORMERR TCP",
    "NOTIMP UDP",
    "NOTIMP TCP",
    "BADVERS UDP",
    "BADVERS TCP",
];

/// The limits that a change has lifted.
pub(crate) mod older_limits {
    /// Before `JsonOfAnySize`, JSON with more values was text.
    pub const FIELDS: usize = 1 << 20;
    /// Before `LongQuotedRows`, a quote that stayed open for longer was a stray character.
    pub const ROW_BYTES: usize = 1 << 20;
    /// Before `AnyNumberOfInnerDocuments`, so many objects were looked for in one text.
    pub const INNER_DOCUMENTS: usize = 3;
    /// Before `ExactCharacterCounts`, a larger count that covers more than ASCII was believed as it is.
    pub const COUNTED_CHARACTERS: usize = 64 << 10;
}

#[test]
fn the_manual_names_the_old_lines_that_wait_for_the_last_pass() {
    let manual = include_str!("../../../docs/upgrading.md");
    for Difference { trace, .. } in Difference::all() {
        assert!(!matches!(trace, Trace::Missing(lines) if !manual.contains(lines)), "{trace:?}");
    }
}

#[test]
fn every_change_since_the_ledger_has_noted_forms_has_a_trace_that_exists() {
    for Difference { trace, .. } in Difference::all().filter(|it| it.is_new_to(Reading::OF_FORMAT_6)) {
        assert!(!matches!(trace, Trace::Missing(_)), "{trace:?}");
        assert!(
            !matches!(trace, Trace::Forms(names, _) if !crate::Forms(u64::MAX).has_all(names)),
            "{trace:?}"
        );
    }
}

//! What differs between the releases' readings of a log.
//!
//! A search parses a block again, and must get the records, times and fields that the block's index was made from. Logs
//! are too large to convert at an upgrade, so each block names its [`Edition`], and keeps it until it is indexed again.
//!
//! Only this module knows which release read what. A parser asks whether the block's edition has a [`Change`], and code
//! that only earlier editions run is in files named `older.rs`. To change a reading after a release, add an edition, a
//! change that it brings, and a format of resume points. To retire an edition, delete the changes that all others have.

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
    #[default]
    Sixth,
}

impl Edition {
    /// Oldest first.
    #[cfg(test)]
    pub const ALL: [Self; 6] =
        [Self::First, Self::Second, Self::Third, Self::Fourth, Self::Fifth, Self::Sixth];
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
            _ => Self::Sixth,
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

/// Lets each change be named once, under the edition that brought it.
macro_rules! changes {
    ($($edition:ident: [$($change:ident,)*])*) => {
        /// Something that today's reading does, and an earlier one did not.
        #[derive(Clone, Copy)]
        pub(crate) enum Change {
            $($($change,)*)*
        }

        impl Change {
            #[inline(always)]
            fn first_edition(self) -> Edition {
                match self {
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
    ]
    Sixth: [
        BatchesOfShippers,
        BreaksInPaths,
        BridgedEvents,
        CutLists,
        FinerSections,
        InnerNames,
        MostlyReturns,
        NamedMicrosoftProperties,
        Route53,
        SpacedBytes,
        StrayQuotesInJson,
        TimesInIds,
        TimesOfBatches,
        TimesOutOfPlace,
    ]
}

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

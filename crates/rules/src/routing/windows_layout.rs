//! Where each way of exporting Windows events puts their fields.

use spoor_records::FieldPath;

/// How a shipper writes an event as JSON.
#[derive(Clone, Copy, PartialEq)]
pub enum Layout {
    /// Every field at the top, as from NXLog and most exports.
    Flat,
    /// The event's XML turned into objects, as from `evtx_dump`.
    Nested,
    Winlogbeat,
}

impl Layout {
    pub fn places(self, name: &str, has_user_data: bool) -> Vec<String> {
        if let Some((_, names)) = SYSTEM_FIELDS.iter().find(|(sigma, _)| sigma.eq_ignore_ascii_case(name)) {
            let section = ["", "Event.System.", "winlog."][self as usize];
            let is_moved = self == Self::Winlogbeat && name.eq_ignore_ascii_case("Level");
            let places = names[self as usize].iter().map(|name| format!("{section}{name}"));
            return places.chain(is_moved.then(|| "log.level".to_owned())).collect();
        }
        // What a shipper adds, such as `host.name`. Windows' own names are not sought there, or `User` would find its `user`.
        let is_windows_own = name.starts_with(char::is_uppercase) && !name.contains('.');
        let beside = (!is_windows_own).then(|| name.to_owned());
        match self {
            Self::Flat => vec![name.to_owned()],
            // A rule written for this very layout.
            Self::Nested if name.starts_with("Event.") => vec![name.to_owned()],
            Self::Winlogbeat if name.starts_with("winlog.") || name == "Message" => vec![name.to_owned()],
            Self::Nested => {
                let user_data = has_user_data.then(|| format!("{}{name}", FieldPath::IN_USER_DATA));
                let unnamed = (name == "Data").then(|| "Event.EventData.Data.#text".to_owned());
                [format!("Event.EventData.{name}")]
                    .into_iter()
                    .chain(unnamed)
                    .chain(user_data)
                    .chain(beside)
                    .collect()
            }
            Self::Winlogbeat => {
                let user_data = has_user_data.then(|| format!("winlog.user_data.{name}"));
                let moved = MOVED_BY_MODULES
                    .iter()
                    .filter(|(names, _)| names.iter().any(|it| it.eq_ignore_ascii_case(name)));
                let moved = moved.map(|(_, place)| (*place).to_owned());
                [format!("winlog.event_data.{name}")]
                    .into_iter()
                    .chain(user_data)
                    .chain(moved)
                    .chain(beside)
                    .collect()
            }
        }
    }
}

/// Where the Sysmon, Security and PowerShell modules of Winlogbeat 7 move an event's data.
const MOVED_BY_MODULES: &[(&[&str], &str)] = &[
    (&["Image", "SourceImage", "ProcessName", "NewProcessName"], "process.executable"),
    (&["CommandLine"], "process.command_line"),
    (&["CurrentDirectory"], "process.working_directory"),
    (&["OriginalFileName"], "process.pe.original_file_name"),
    (&["ProcessGuid"], "process.entity_id"),
    (&["ParentImage", "ParentProcessName"], "process.parent.executable"),
    (&["ParentCommandLine"], "process.parent.command_line"),
    (&["ParentProcessGuid"], "process.parent.entity_id"),
    (&["ParentProcessId"], "process.parent.pid"),
    (&["TargetFilename", "ImageLoaded", "Device"], "file.path"),
    (&["PipeName"], "file.name"),
    (&["Protocol"], "network.transport"),
    (&["SourceIp", "IpAddress"], "source.ip"),
    (&["SourcePort", "IpPort"], "source.port"),
    (&["SourceHostname", "WorkstationName"], "source.domain"),
    (&["DestinationIp"], "destination.ip"),
    (&["DestinationPort"], "destination.port"),
    (&["DestinationHostname"], "destination.domain"),
    (&["QueryName"], "dns.question.name"),
    (&["ScriptBlockText"], "powershell.file.script_block_text"),
];

/// The fields of an event's `System` section: Sigma's name, then those of each layout.
const SYSTEM_FIELDS: &[(&str, [&[&str]; 3])] = &[
    ("Channel", [&["Channel"], &["Channel"], &["channel"]]),
    ("EventID", [&["EventID"], &["EventID", "EventID.#text"], &["event_id"]]),
    ("Computer", [&["Computer", "Hostname"], &["Computer"], &["computer_name"]]),
    ("Level", [&["Level"], &["Level"], &["level"]]),
    ("Keywords", [&["Keywords"], &["Keywords"], &["keywords"]]),
    ("Task", [&["Task"], &["Task"], &["task"]]),
    ("Opcode", [&["Opcode"], &["Opcode"], &["opcode"]]),
    ("EventRecordID", [&["EventRecordID", "RecordNumber"], &["EventRecordID"], &["record_id"]]),
    (
        "Provider_Name",
        [
            &["Provider_Name", "ProviderName", "SourceName"],
            &["Provider.#attributes.Name", "Provider_attributes.Name", "Provider.Name", "Provider.@Name"],
            &["provider_name"],
        ],
    ),
];

//! Windows events, recognised by channel and event ID as the Sigma taxonomy lays down.

use spoor_query::Expr;

use super::names::{Meanings, Naming, Renames};
use super::windows_layout::Layout;
use super::{CARRY_JSON, Family, Names, Route, has_any, is, kind};

const SYSMON: &str = "Microsoft-Windows-Sysmon/Operational";
const LINUX_SYSMON: &str = "Linux-Sysmon/Operational";
const POWERSHELL: &[&str] = &["Microsoft-Windows-PowerShell/Operational", "PowerShellCore/Operational"];

const SYSMON_CATEGORIES: &[(&str, &[&str])] = &[
    ("process_creation", &["1"]),
    ("file_change", &["2"]),
    ("network_connection", &["3"]),
    ("sysmon_status", &["4", "16"]),
    ("process_termination", &["5"]),
    ("driver_load", &["6"]),
    ("image_load", &["7"]),
    ("create_remote_thread", &["8"]),
    ("raw_access_thread", &["9"]),
    ("process_access", &["10"]),
    ("file_event", &["11"]),
    ("registry_event", &["12", "13", "14"]),
    ("registry_add", &["12"]),
    ("registry_delete", &["12"]),
    ("registry_set", &["13"]),
    ("registry_rename", &["14"]),
    ("create_stream_hash", &["15"]),
    ("pipe_created", &["17", "18"]),
    ("wmi_event", &["19", "20", "21"]),
    ("dns_query", &["22"]),
    ("file_delete", &["23", "26"]),
    ("clipboard_capture", &["24"]),
    ("process_tampering", &["25"]),
    ("file_delete_detected", &["26"]),
    ("file_block_executable", &["27"]),
    ("file_block_shredding", &["28"]),
    ("file_executable_detected", &["29"]),
    ("sysmon_error", &["255"]),
];

/// A channel that starts with `~` starts with `Microsoft-Windows-`.
const SERVICES: &[(&str, &[&str])] = &[
    ("application", &["Application"]),
    ("application-experience", &["~Application-Experience/Program-Telemetry"]),
    ("application-experience", &["~Application-Experience/Program-Compatibility-Assistant"]),
    ("applocker", &["~AppLocker/MSI and Script", "~AppLocker/EXE and DLL"]),
    ("applocker", &["~AppLocker/Packaged app-Deployment", "~AppLocker/Packaged app-Execution"]),
    ("appmodel-runtime", &["~AppModel-Runtime/Admin"]),
    ("appxdeployment-server", &["~AppXDeploymentServer/Operational"]),
    ("appxpackaging-om", &["~AppxPackaging/Operational"]),
    ("bitlocker", &["~BitLocker/BitLocker Management"]),
    ("bits-client", &["~Bits-Client/Operational"]),
    ("capi2", &["~CAPI2/Operational"]),
    (
        "certificateservicesclient-lifecycle-system",
        &["~CertificateServicesClient-Lifecycle-System/Operational"],
    ),
    ("codeintegrity-operational", &["~CodeIntegrity/Operational"]),
    ("dhcp", &["~DHCP-Server/Operational"]),
    ("diagnosis-scripted", &["~Diagnosis-Scripted/Operational"]),
    ("dns-client", &["~DNS Client Events/Operational", "~DNS-Client/Operational"]),
    ("dns-server", &["DNS Server"]),
    ("dns-server-analytic", &["~DNS-Server/Analytical", "~DNSServer/Analytical"]),
    ("dns-server-audit", &["~DNS-Server/Audit", "~DNSServer/Audit"]),
    ("driver-framework", &["~DriverFrameworks-UserMode/Operational"]),
    ("firewall-as", &["~Windows Firewall With Advanced Security/Firewall"]),
    ("hyper-v-worker", &["~Hyper-V-Worker", "~Hyper-V-Worker-Admin"]),
    ("iis-configuration", &["Microsoft-IIS-Configuration/Operational"]),
    ("kernel-event-tracing", &["~Kernel-EventTracing", "~Kernel-EventTracing/Admin"]),
    ("kernel-shimengine", &["~Kernel-ShimEngine/Operational", "~Kernel-ShimEngine/Diagnostic"]),
    ("ldap", &["~LDAP-Client/Debug"]),
    ("lsa-server", &["~LSA/Operational"]),
    ("microsoft-servicebus-client", &["Microsoft-ServiceBus-Client"]),
    ("microsoft-servicebus-client", &["Microsoft-ServiceBus-Client/Operational"]),
    ("microsoft-servicebus-client", &["Microsoft-ServiceBus-Client/Admin"]),
    ("msexchange-management", &["MSExchange Management"]),
    ("ntfs", &["~Ntfs/Operational"]),
    ("ntlm", &["~NTLM/Operational"]),
    ("openssh", &["OpenSSH/Operational"]),
    ("powershell", POWERSHELL),
    ("powershell-classic", &["Windows PowerShell"]),
    ("printservice-admin", &["~PrintService/Admin"]),
    ("printservice-operational", &["~PrintService/Operational"]),
    ("security", &["Security"]),
    ("security-mitigations", &["~Security-Mitigations/Kernel Mode", "~Security-Mitigations/User Mode"]),
    ("security-mitigations", &["~Security-Mitigations/KernelMode", "~Security-Mitigations/UserMode"]),
    ("sense", &["~SENSE/Operational"]),
    ("servicebus-client", &["Microsoft-ServiceBus-Client/Operational", "Microsoft-ServiceBus-Client/Admin"]),
    ("shell-core", &["~Shell-Core/Operational"]),
    ("smbclient-connectivity", &["~SmbClient/Connectivity"]),
    ("smbclient-security", &["~SmbClient/Security"]),
    ("smbserver-connectivity", &["~SMBServer/Connectivity"]),
    ("sysmon", &[SYSMON]),
    ("system", &["System"]),
    ("taskscheduler", &["~TaskScheduler/Operational"]),
    ("terminalservices-localsessionmanager", &["~TerminalServices-LocalSessionManager/Operational"]),
    ("vhdmp", &["~VHDMP/Operational", "~VHDMP-Operational"]),
    ("windefend", &["~Windows Defender/Operational"]),
    ("wmi", &["~WMI-Activity/Operational"]),
];

/// Security's process events under Sysmon's names.
const EVENT_4688: Renames = &[
    ("Image", &["NewProcessName"]),
    ("ParentImage", &["ParentProcessName"]),
    ("ProcessId", &["NewProcessId"]),
    ("ParentProcessId", &["ProcessId"]),
    ("IntegrityLevel", &["MandatoryLabel"]),
    ("User", &["@SubjectUserName"]),
    ("LogonId", &["@SubjectLogonId"]),
];

/// Shippers that drop an event's unnamed values keep them in the rendered message.
const UNNAMED_DATA: Renames = &[("Data", &["Data", "Message"])];

/// Rules leave the spaces out of these names.
const DEFENDER: Renames = &[
    ("NewValue", &["NewValue", "New Value"]),
    ("OldValue", &["OldValue", "Old Value"]),
    ("ProcessName", &["ProcessName", "Process Name"]),
    ("SourceName", &["SourceName", "Source Name"]),
    ("ThreatName", &["ThreatName", "Threat Name"]),
    ("Feature_Name", &["Feature_Name", "FeatureName", "Feature Name"]),
];

/// Defender's detections under the names of antivirus rules.
const ANTIVIRUS: Renames = &[("Signature", &["ThreatName", "Threat Name"]), ("Filename", &["Path"])];

/// Winlogbeat writes these in words.
const WINLOGBEAT: Meanings = &[
    ("Level", "1", "log.level=critical"),
    ("Level", "2", "log.level=error"),
    ("Level", "3", "log.level=warning"),
    ("Level", "4", "log.level=information"),
    ("Level", "5", "log.level=verbose"),
    ("Keywords", "0x8010000000000000", r#"winlog.keywords="Audit Failure""#),
    ("Keywords", "0x8020000000000000", r#"winlog.keywords="Audit Success""#),
    ("Initiated", "true", "network.direction=outbound OR network.direction=egress"),
    ("Initiated", "false", "network.direction=inbound OR network.direction=ingress"),
];

fn naming(layout: Layout, service: &str) -> Naming {
    let renames = match service {
        "application" | "powershell-classic" | "msexchange-management" => UNNAMED_DATA,
        "windefend" => DEFENDER,
        _ => &[],
    };
    let has_user_data = !matches!(service, "sysmon" | "powershell" | "powershell-classic");
    let meanings = if layout == Layout::Winlogbeat { WINLOGBEAT } else { &[] };
    Naming { renames, meanings, layout: Some((layout, has_user_data)), ..Naming::SAME }
}

pub fn families() -> [Family; 3] {
    [Layout::Flat, Layout::Nested, Layout::Winlogbeat].map(|layout| {
        let names = Names::from(naming(layout, ""));
        let claim = Expr::all([has_any(&["EventID"]), has_any(&["Channel", "Provider_Name"])]);
        let routes =
            routes(layout).into_iter().map(|route| Route { when: names.apply(&route.when), ..route });
        let formats: &[&str] = if layout == Layout::Flat {
            &["json", "csv", "key-value", "windows-xml", "syslog", "text"]
        } else {
            CARRY_JSON
        };
        Family { formats, claim: names.apply(&claim), routes: routes.collect() }
    })
}

/// Exports of one log often leave out the channel, but the two commonest are known by their provider.
fn channel_of(service: &str) -> Expr {
    let channels = SERVICES.iter().filter(|(name, _)| *name == service).flat_map(|(_, channels)| *channels);
    let providers: &[&str] = match service {
        "sysmon" => &["Microsoft-Windows-Sysmon"],
        "security" => &["Microsoft-Windows-Security-Auditing"],
        _ => &[],
    };
    let channels = channels.map(|channel| is("Channel", &[&channel.replace('~', "Microsoft-Windows-")]));
    Expr::any(channels.chain([is("Provider_Name", providers)]))
}

fn routes(layout: Layout) -> Vec<Route> {
    let category = |category: &str, service: &str, events: &[&str], extra: Expr| {
        let when = Expr::all([channel_of(service), is("EventID", events), extra]);
        Route::new(vec![kind(&format!("windows/{category}/{service}"))], when, naming(layout, service))
    };
    let not_linux = is("Channel", &[LINUX_SYSMON]).negated();
    let mut audited_process = category("process_creation", "security", &["4688"], Expr::TRUE);
    audited_process.names =
        Names::from(Naming { renames: EVENT_4688, layout: Some((layout, false)), ..naming(layout, "") });
    let mut routes = vec![
        Route::new(vec![kind("windows")], not_linux, naming(layout, "")),
        audited_process,
        category("ps_module", "powershell", &["4103"], Expr::TRUE),
        category("ps_script", "powershell", &["4104"], Expr::TRUE),
        category("ps_classic_start", "powershell-classic", &["400"], Expr::TRUE),
        category("ps_classic_provider_start", "powershell-classic", &["600"], Expr::TRUE),
        category("ps_classic_script", "powershell-classic", &["800"], Expr::TRUE),
    ];
    let renaming = |renames| Naming { renames, ..naming(layout, "") };
    let detection = Expr::all([channel_of("windefend"), is("EventID", &["1006", "1116"])]);
    routes.push(Route::new(vec![kind("/antivirus")], detection, renaming(ANTIVIRUS)));
    let rpc_firewall = renaming(&[("EventLog", &["Channel"])]);
    routes.push(Route::new(vec![kind("rpc_firewall/application")], is("Channel", &["RPCFW"]), rpc_firewall));
    for &(name, events) in SYSMON_CATEGORIES {
        // Stated as what the event is not, because NXLog overwrites `EventType` with a severity.
        let extra = match name {
            "registry_add" => is("EventType", &["DeleteKey", "DeleteValue"]).negated(),
            "registry_delete" => is("EventType", &["CreateKey"]).negated(),
            _ => Expr::TRUE,
        };
        routes.push(category(name, "sysmon", events, extra));
        if matches!(name, "process_creation" | "network_connection" | "file_event" | "file_delete") {
            let when = Expr::all([is("Channel", &[LINUX_SYSMON]), is("EventID", events)]);
            routes.push(Route::new(vec![kind(&format!("linux/{name}/sysmon"))], when, naming(layout, "")));
        }
    }
    for rows in SERVICES.chunk_by(|a, b| a.0 == b.0) {
        let service = rows[0].0;
        let kinds = vec![kind(&format!("windows//{service}"))];
        routes.push(Route::new(kinds, channel_of(service), naming(layout, service)));
    }
    routes
}

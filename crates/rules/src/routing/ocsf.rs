//! Events in the Open Cybersecurity Schema Framework, as Amazon Security Lake delivers them.
//!
//! Public rules name the fields of the log that an event was made from, so these tables undo AWS's mapping
//! (github.com/ocsf/examples). A field that OCSF has no name for is kept, [flattened](super::flattened), in `unmapped`.

use spoor_query::{Edge, Expr, Pattern, Test};

use super::cloud::KUBERNETES_KINDS;
use super::names::{NULL, Naming};
use super::{CARRY_JSON, Family, Names, Route, has_each, is, route};

const CLOUDTRAIL: Naming = Naming {
    renames: &[
        ("eventName", &["api.operation"]),
        ("eventSource", &["api.service.name"]),
        ("eventID", &["metadata.uid"]),
        ("eventTime", &["time_dt", "#time"]),
        ("eventType", &["metadata.event_code", "unmapped.eventType"]),
        ("eventCategory", &["metadata.product.feature.name"]),
        ("eventVersion", &["metadata.product.version"]),
        ("apiVersion", &["api.version"]),
        ("awsRegion", &["cloud.region"]),
        ("recipientAccountId", &["unmapped.recipientAccountId", "cloud.account.uid"]),
        ("requestID", &["api.request.uid"]),
        ("errorCode", &["api.response.error"]),
        ("errorMessage", &["api.response.message"]),
        ("sourceIPAddress", &["src_endpoint.ip", "src_endpoint.domain"]),
        ("vpcEndpointId", &["src_endpoint.uid"]),
        ("userAgent", &["http_request.user_agent"]),
        ("additionalEventData.LoginTo", &["dst_endpoint.svc_name"]),
        ("resources.ARN", &["resources.uid", ",unmapped.resources[].ARN"]),
        ("resources.type", &["resources.type", ",unmapped.resources[].type"]),
        ("resources.accountId", &["resources.owner.account.uid", ",unmapped.resources[].accountId"]),
        ("userIdentity", &["actor"]),
        ("userIdentity.type", &["actor.user.type"]),
        ("userIdentity.userName", &["actor.user.name"]),
        ("userIdentity.accountId", &["actor.user.account.uid", "actor.user.account_uid"]),
        ("userIdentity.accessKeyId", &["actor.user.credential_uid"]),
        ("userIdentity.invokedBy", &["actor.invoked_by"]),
        ("userIdentity.identityProvider", &["actor.idp.name"]),
        ("userIdentity.sessionContext.sessionIssuer.arn", &["actor.session.issuer"]),
        (
            "userIdentity.sessionContext.attributes.mfaAuthenticated",
            &["actor.session.is_mfa", "actor.session.mfa"],
        ),
        ("userIdentity.", &["unmapped.userIdentity."]),
        ("requestParameters", &["api.request.data", "unmapped.requestParameters"]),
        ("requestParameters.", &["api.request.data.", ",unmapped.requestParameters."]),
        ("responseElements", &["api.response.data", "unmapped.responseElements"]),
        ("responseElements.", &["api.response.data.", ",unmapped.responseElements."]),
        ("", &[",unmapped."]),
    ],
    meanings: &[
        ("additionalEventData.MFAUsed", "Yes", "is_mfa=true OR mfa=true"),
        ("additionalEventData.MFAUsed", "No", "is_mfa=false OR mfa=false"),
    ],
    ..Naming::SAME
};

/// From OCSF 1.0.0 on, and so in Security Lake's source version 2.
const RELEASED: Naming = Naming::renaming(&[
    ("userIdentity.arn", &["actor.user.uid"]),
    ("userIdentity.principalId", &["actor.user.uid_alt"]),
]);

/// In source version 1. It has no field for a request or a response, so theirs lie among all else that is unmapped.
const CANDIDATE: Naming = Naming {
    renames: &[
        ("userIdentity.arn", &["actor.user.uuid"]),
        ("userIdentity.principalId", &["actor.user.uid"]),
        ("requestParameters", &["unmapped"]),
        ("requestParameters.userName", &["user.name"]),
        ("requestParameters.roleName", &["user.name"]),
        ("requestParameters.roleSessionName", &["user.name"]),
        ("requestParameters.roleArn", &["user.uuid"]),
        ("responseElements", &["unmapped"]),
        ("responseElements.user.userName", &["user.name"]),
        ("responseElements.role.roleName", &["user.name"]),
    ],
    meanings: &[
        ("responseElements.ConsoleLogin", "Success", "api.operation=ConsoleLogin AND status=Success"),
        ("responseElements.ConsoleLogin", "Failure", "api.operation=ConsoleLogin AND status=Failure"),
        (
            "responseElements",
            NULL,
            "NOT (unmapped:responseElements OR (api.operation=ConsoleLogin AND class_uid=3002))",
        ),
        ("requestParameters", NULL, "NOT (unmapped:requestParameters OR user.name!=null OR user.uuid!=null)"),
    ],
    ..Naming::SAME
};
const CANDIDATE_VERSION: &str = "1.0.0-rc.2";

/// A resource and its subresource share one field.
const EKS: Naming = Naming {
    renames: &[
        ("verb", &["api.operation"]),
        ("auditID", &["api.request.uid"]),
        ("level", &["metadata.log_level"]),
        ("stage", &["message"]),
        ("requestURI", &["http_request.url.path"]),
        ("userAgent", &["http_request.user_agent"]),
        ("sourceIPs", &["src_endpoint.ip", "src_endpoint.intermediate_ips"]),
        ("user.username", &["actor.user.name"]),
        ("user.uid", &["actor.user.uid"]),
        ("user.groups", &["actor.user.groups.name"]),
        ("apiGroup", &["api.group.name"]),
        ("objectRef.apiGroup", &["api.group.name"]),
        ("objectRef.apiVersion", &["api.version"]),
        ("objectRef.name", &["resources.name"]),
        ("objectRef.namespace", &["resources.namespace"]),
        ("objectRef.resource", &["~resources.type"]),
        ("objectRef.subresource", &[">resources.type"]),
        ("responseStatus.code", &["api.response.code"]),
        ("responseStatus.reason", &["api.response.error"]),
        ("responseStatus.message", &["api.response.message"]),
        ("responseStatus.status", &["api.response.error_message"]),
        (
            "hostPath",
            &[
                "api.request.data.spec.volumes.hostPath.path",
                ",unmapped.requestObject.spec.volumes[].hostPath.path",
            ],
        ),
        (
            "capabilities",
            &[
                "api.request.data.spec.containers.securityContext.capabilities.add",
                ",unmapped.requestObject.spec.containers[].securityContext.capabilities.add[]",
            ],
        ),
        ("requestObject.spec.containers.name", &["api.request.containers.name"]),
        ("requestObject.spec.containers.image", &["api.request.containers.image.name"]),
        ("requestObject.", &["api.request.data.", ",unmapped.requestObject."]),
        ("responseObject.", &["api.response.data.", ",unmapped.responseObject."]),
        ("", &[",unmapped."]),
    ],
    meanings: &[(
        "responseStatus.code",
        "ALLOW",
        r#""unmapped.annotations.authorization.k8s.io/decision"=allow"#,
    )],
    ..Naming::SAME
};

/// AWS WAF has the query in `args`. The whole URL was `text` before it was `url_string`.
const URL: &[&str] = &[
    "http_request.url.path",
    "http_request.url.path?http_request.url.query_string",
    "http_request.url.path?http_request.args",
    "http_request.url.url_string/",
    "http_request.url.text/",
];
const QUERY: &[&str] = &[URL[0], URL[1], URL[2], "http_request.url.url_string*", "http_request.url.text*"];
const USER_AGENT: &[&str] = &["http_request.user_agent", "http_request.http_headers.User-Agent"];

const HTTP: Naming = Naming::renaming(&[
    ("c-ip", &["src_endpoint.ip"]),
    ("c-uri", URL),
    ("cs-uri", URL),
    ("c-uri-query", QUERY),
    ("cs-uri-query", QUERY),
    ("cs-uri-stem", &["http_request.url.path", "http_request.url.url_string?", "http_request.url.text?"]),
    ("cs-method", &["http_request.http_method"]),
    ("cs-version", &["http_request.version"]),
    ("cs-host", &["http_request.url.hostname", "http_request.http_headers.Host"]),
    ("cs-cookie", &["http_request.http_headers.Cookie"]),
    ("cs-referer", &["http_request.referrer", "http_request.http_headers.Referer"]),
    ("cs-user-agent", USER_AGENT),
    ("c-useragent", USER_AGENT),
    ("sc-status", &["http_response.code", "http_status"]),
]);

const DNS: Naming = Naming::renaming(&[
    ("query", &["query.hostname$"]),
    ("record_type", &["query.type"]),
    ("answer", &["answers.rdata$"]),
    ("src_ip", &["src_endpoint.ip"]),
]);

/// Account Change, Authentication, and API Activity under its first number and its present one.
const API_CLASSES: &[&str] = &["3001", "3002", "3005", "6003"];

pub fn family() -> Family {
    // A rule may also name OCSF's own fields, which a union keeps.
    let route = |kinds, when, namings: &[Naming]| {
        let all = Vec::from_iter(namings.iter().copied().map(Names::from));
        Route { names: Names::union(all.iter()), ..route(kinds, when, Naming::SAME) }
    };
    let of_aws = Test::Pattern(Pattern::literal(Edge::Open, ".amazonaws.com", Edge::Value));
    let is_cloudtrail = Expr::any([
        is("metadata.product.name", &["CloudTrail"]),
        Expr::all([is("class_uid", API_CLASSES), Expr::field("api.service.name".into(), of_aws)]),
    ]);
    let cloudtrail = |version, naming| {
        route(
            &["aws", "aws//cloudtrail"][..],
            Expr::all([is_cloudtrail.clone(), version]),
            &[CLOUDTRAIL, naming],
        )
    };
    let is_candidate = is("metadata.version", &[CANDIDATE_VERSION]);
    let routes = vec![
        cloudtrail(is_candidate.clone().negated(), RELEASED),
        cloudtrail(is_candidate, CANDIDATE),
        route(KUBERNETES_KINDS, is("metadata.product.name", &["Amazon EKS"]), &[EKS]),
        route(&["/webserver"], is("class_uid", &["4002"]), &[HTTP]),
        route(&["/dns"], is("class_uid", &["4003"]), &[DNS]),
    ];
    Family { formats: CARRY_JSON, claim: has_each(&[&["class_uid"]]), routes }
}

//! The addresses of AWS's services, and of other servers that speak for them.

use http::Uri;
use serde::{Deserialize, Serialize};

use super::Refusal;

/// `scheme://host[:port]` in lower case and without a default port, so that equal places compare equal.
pub(crate) fn origin_of(url: &str) -> Result<String, Refusal> {
    let bad = || {
        Refusal::lasting("an endpoint is a URL like https://minio.example.com:9000, with no user or query")
    };
    let uri: Uri = url.parse().map_err(|_| bad())?;
    let (Some(scheme @ ("http" | "https")), Some(authority)) = (uri.scheme_str(), uri.authority()) else {
        return Err(bad());
    };
    // What another parser might read as another host is refused, and not interpreted.
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "-._:[]".contains(it);
    if !authority.as_str().chars().all(is_plain) || authority.host().is_empty() || url.contains(['?', '#']) {
        return Err(bad());
    }
    let default_port = if scheme == "http" { ":80" } else { ":443" };
    let authority = authority.as_str().to_ascii_lowercase();
    Ok(format!("{scheme}://{}", authority.strip_suffix(default_port).unwrap_or(&authority)))
}

pub(super) fn is_loopback(origin: &str) -> bool {
    let uri = origin.parse::<Uri>().unwrap_or_default();
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse::<std::net::IpAddr>().is_ok_and(|address| address.is_loopback())
}

/// Such as `us-gov-west-1`, and not `s3` or `compute-1`, under which any customer can have a name.
pub(super) fn is_aws_region(name: &str) -> bool {
    let is_word = |word: &&str| !word.is_empty() && word.bytes().all(|byte| byte.is_ascii_lowercase());
    match &name.split('-').collect::<Vec<_>>()[..] {
        [words @ .., number] => words.len() >= 2 && words.iter().all(is_word) && number.parse::<u8>().is_ok(),
        [] => false,
    }
}

/// Whether only AWS's own S3 or SQS can be behind it. Other names under its domain lead to customers' machines.
pub(super) fn is_aws(origin: &str) -> bool {
    let host = origin.strip_prefix("https://").unwrap_or_default();
    let domains = [".amazonaws.com", ".amazonaws.com.cn", ".api.aws"];
    let Some(name) = domains.iter().find_map(|domain| host.strip_suffix(domain)) else { return false };
    match name.split('.').filter(|label| *label != "dualstack").collect::<Vec<_>>()[..] {
        ["s3" | "queue"] => true,
        ["s3" | "s3-fips" | "sqs" | "sqs-fips", region]
        | [.., "s3" | "s3-fips" | "sqs" | "sqs-fips", region, "vpce"]
        | [region, "queue"] => is_aws_region(region),
        _ => false,
    }
}

/// Which of a service's addresses to use.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Variant {
    pub fips: bool,
    pub dual_stack: bool,
}

impl Variant {
    pub fn host(self, service: &str, region: &str) -> Result<String, Refusal> {
        if !is_aws_region(region) {
            return Err(Refusal::lasting(format!(
                "`{region}` is not one of AWS's regions, such as eu-west-1"
            )));
        }
        let (is_s3, china) = (service.starts_with("s3"), region.starts_with("cn-"));
        if self.fips && china && is_s3 {
            return Err(Refusal::lasting(format!("S3 has no FIPS host in {region}")));
        }
        // GovCloud's ordinary STS is the one for FIPS.
        let is_fips_anyway = !is_s3 && !self.dual_stack && region.starts_with("us-gov-");
        let fips = if self.fips && !is_fips_anyway { "-fips" } else { "" };
        let dual_stack = if self.dual_stack && is_s3 { ".dualstack" } else { "" };
        let domain = match (self.dual_stack && !is_s3, china) {
            (false, false) => "amazonaws.com",
            (false, true) => "amazonaws.com.cn",
            (true, false) => "api.aws",
            (true, true) => "api.amazonwebservices.com.cn",
        };
        Ok(format!("{service}{fips}{dual_stack}.{region}.{domain}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sts_has_the_hosts_that_the_sdk_gives_it() {
        for (fips, dual_stack, region, host) in [
            (true, false, "us-east-1", "sts-fips.us-east-1.amazonaws.com"),
            (true, false, "us-gov-west-1", "sts.us-gov-west-1.amazonaws.com"),
            (true, true, "us-gov-west-1", "sts-fips.us-gov-west-1.api.aws"),
            (false, true, "eu-west-1", "sts.eu-west-1.api.aws"),
            (false, true, "cn-north-1", "sts.cn-north-1.api.amazonwebservices.com.cn"),
        ] {
            assert_eq!(Variant { fips, dual_stack }.host("sts", region).unwrap(), host);
        }
    }

    #[test]
    fn only_names_that_no_customer_can_have_count_as_aws() {
        let verdict = |url: &str| origin_of(url).ok().map(|origin| is_aws(&origin));
        let variant = Variant { fips: true, dual_stack: true };
        for host in [
            "S3.eu-west-1.amazonaws.com:443/",
            "bucket.vpce-1a-2b.s3.us-east-1.vpce.amazonaws.com",
            "sqs.us-gov-west-1.api.aws/1/queue",
            &variant.host("s3", "us-east-2").unwrap(),
            &Variant { fips: false, ..variant }.host("s3", "cn-north-1").unwrap(),
        ] {
            assert_eq!(verdict(&format!("https://{host}")), Some(true), "{host}");
            assert_eq!(verdict(&format!("http://{host}")), Some(false), "{host}");
        }
        for host in [
            "s3.eu-west-1.amazonaws.com.example.com",
            "s3.eu-west-1.amazonaws.com:8443",
            "ec2-192-0-2-1.compute-1.amazonaws.com",
            "s3.compute-1.amazonaws.com",
            "mine.execute-api.eu-west-1.amazonaws.com",
            "mine.vpce-svc-1.eu-west-1.vpce.amazonaws.com",
            "example.com/s3.eu-west-1.amazonaws.com",
        ] {
            assert_eq!(verdict(&format!("https://{host}")), Some(false), "{host}");
        }
        for url in [
            "minio:9000",
            "ftp://minio",
            "https://s3.amazonaws.com@example.com",
            "https://a?b",
            "https://a#b",
        ] {
            assert_eq!(verdict(url), None, "{url}");
        }
        assert_eq!(["http://[::1]:9", "http://127.0.0.1.example.com"].map(is_loopback), [true, false]);
    }
}

//! Identifies the host that signed a request, also behind proxies.

use hyper::HeaderMap;
use std::net::IpAddr;

/// Returns a text that is equal for all of one host's requests, over any connection or route.
///
/// Proxies append to their header, and the ones on the route can vary, so only its first entry
/// counts. A client can forge that entry, which affects only the requests of its own access key.
pub(super) fn identify_client_host(headers: &HeaderMap, peer_address: IpAddr) -> String {
    let find_first_entry = |name| {
        let lines = headers.get_all(name).iter().flat_map(|line| line.to_str());
        let mut entries = lines.flat_map(|line| line.split(',')).map(str::trim);
        entries.find(|entry| !entry.is_empty())
    };
    let node = find_first_entry("x-forwarded-for")
        .or_else(|| find_for_parameter(find_first_entry("forwarded")?))
        .or_else(|| find_first_entry("x-real-ip"));
    node.and_then(normalize_node)
        .unwrap_or_else(|| peer_address.to_canonical().to_string())
}

/// `element` is one of a `Forwarded` header (RFC 7239).
fn find_for_parameter(element: &str) -> Option<&str> {
    let mut parameters = element.split(';').filter_map(|pair| pair.split_once('='));
    let parameter = parameters.find(|(name, _)| name.trim().eq_ignore_ascii_case("for"));
    Some(parameter?.1.trim())
}

/// Drops the quotes, the brackets, the port and the zone. Returns `None` for `unknown` and for an
/// obfuscated identifier, which a proxy may choose anew for each request.
fn normalize_node(node: &str) -> Option<String> {
    let node = node.trim_matches('"');
    let parse_address = |host: &str| host.split('%').next()?.parse::<IpAddr>().ok();
    let host = match node.strip_prefix('[') {
        Some(remainder) => remainder.split(']').next()?,
        // Without brackets, an IPv6 address and a port of under five digits can be a valid address.
        // The usual ranges of ephemeral ports have five.
        None if parse_address(node).is_some() => node,
        None => node.rsplit_once(':').map_or(node, |(host, _)| host),
    };
    match parse_address(host) {
        Some(address) => Some(address.to_canonical().to_string()),
        None if host.starts_with('_') || host.eq_ignore_ascii_case("unknown") => None,
        None => Some(host.to_owned()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn port_notation_and_route_do_not_change_the_host() {
        const PEER: &str = "198.51.100.1";
        for (lines, expected) in [
            ("", PEER),
            ("x-forwarded-for 192.0.2.7", "192.0.2.7"),
            ("x-forwarded-for 192.0.2.7:50001", "192.0.2.7"),
            ("x-forwarded-for 192.0.2.7:50001, 10.0.0.1:443", "192.0.2.7"),
            ("x-forwarded-for , 192.0.2.7,10.0.0.2", "192.0.2.7"),
            (
                "x-forwarded-for 192.0.2.7\nx-forwarded-for 10.0.0.1",
                "192.0.2.7",
            ),
            ("x-forwarded-for ::ffff:192.0.2.7", "192.0.2.7"),
            ("x-forwarded-for [::ffff:192.0.2.7]:50001", "192.0.2.7"),
            ("x-forwarded-for 2001:DB8:0:0::7", "2001:db8::7"),
            ("x-forwarded-for [2001:db8::7]", "2001:db8::7"),
            ("x-forwarded-for [2001:db8::7]:50001", "2001:db8::7"),
            ("x-forwarded-for 2001:db8::7:50001", "2001:db8::7"),
            ("x-forwarded-for [fe80::7%12]:50001", "fe80::7"),
            ("x-forwarded-for fe80::7%eth0", "fe80::7"),
            ("x-forwarded-for unknown", PEER),
            ("x-forwarded-for scanner.example:50001", "scanner.example"),
            (
                "x-forwarded-for 192.0.2.7\nforwarded for=192.0.2.8",
                "192.0.2.7",
            ),
            (
                "forwarded proto=https; For=\"192.0.2.7:50001\", for=10.0.0.1",
                "192.0.2.7",
            ),
            (
                "forwarded for=\"[2001:db8::7]:_a1\";by=10.0.0.1",
                "2001:db8::7",
            ),
            ("forwarded for=_8f3a", PEER),
            ("forwarded proto=https\nx-real-ip 192.0.2.7", "192.0.2.7"),
        ] {
            let mut headers = HeaderMap::new();
            for (name, value) in lines.lines().filter_map(|line| line.split_once(' ')) {
                headers.append(name, value.parse().unwrap());
            }
            let host = identify_client_host(&headers, PEER.parse().unwrap());
            assert_eq!(host, expected, "{lines}");
        }
    }
}

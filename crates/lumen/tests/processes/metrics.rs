//! The metrics as a Prometheus server reads them.

use anyhow::Result;
use bytes::Bytes;
use hyper::Method;

use crate::support::TestCluster;

#[tokio::test]
async fn scraper_with_a_host_name_gets_described_metrics() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let client = cluster.get_client(0);
    let build_request = || {
        let request = client.build_request(Method::GET, "/metrics");
        request.header("host", "peer.example:9100")
    };
    let response = client.send_request(build_request(), Bytes::new()).await?;
    assert_eq!(response.status(), 200);
    let text = str::from_utf8(response.body())?;
    assert!(text.contains("\nlumen_sent_bytes_total "), "{text}");
    for lines in Vec::from_iter(text.lines()).chunks(3) {
        let (name, value) = lines[2].split_once(' ').unwrap();
        value.parse::<f64>()?;
        let kind = match name.ends_with("_total") {
            true => "counter",
            false => "gauge",
        };
        assert!(lines[0].starts_with(&format!("# HELP {name} ")), "{name}");
        assert_eq!(lines[1], format!("# TYPE {name} {kind}"));
    }

    let mut request = build_request();
    request.headers_mut().unwrap().remove("authorization");
    let response = client.send_request(request, Bytes::new()).await?;
    assert_eq!(response.status(), 401);
    Ok(())
}

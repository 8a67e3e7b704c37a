//! The metrics as a Prometheus server reads them.

use anyhow::Result;
use bytes::Bytes;
use hyper::Method;
use lumen::client::Client;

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

#[tokio::test]
async fn monitoring_token_reads_only_the_metrics_and_the_status() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let token = std::fs::read_to_string(cluster.get_data_directory(0).join("monitoring-token"))?;
    let client = Client::new(cluster.get_client(0).address(), &token);
    let description = cluster.get_client(0).get_bytes("/openapi.json").await?;
    let description: serde_json::Value = serde_json::from_slice(&description)?;
    let mut permitted_requests = Vec::new();
    for (path, operations) in description["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys() {
            let target = path.replace("{id}", &"0".repeat(64));
            let request = client.build_request(method.to_uppercase().parse()?, &target);
            match client
                .send_request(request, Bytes::new())
                .await?
                .status()
                .as_u16()
            {
                401 | 403 => {}
                status => permitted_requests.push(format!("{method} {path}: {status}")),
            }
        }
    }
    permitted_requests.sort();
    assert_eq!(
        permitted_requests,
        [
            "get /health: 200",
            "get /metrics: 200",
            "get /v1/status: 200"
        ]
    );
    Ok(())
}

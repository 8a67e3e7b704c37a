//! The responses of the HTTP API to valid requests.

use std::collections::BTreeSet;

use anyhow::Result;
use bytes::Bytes;
use hyper::Method;
use lumen::api::{
    DecodedRecord, IdSum, ListParameters, MAX_PAGE_RECORDS, RecordPage, WriteListParameters,
};
use lumen::client::Client;
use lumen_core::{IdPrefix, Record, RecordId, append_to_record_stream};
use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn write_status_codes_are_2xx_only_after_a_save() -> Result<()> {
    let mut stream = Vec::new();
    append_to_record_stream(&mut stream, &sign_record(0, 0, b"lynx"));
    for (peer_count, timeout_ms, expected_statuses) in
        [(3, 100, [503, 503]), (4, TIMEOUT.as_millis(), [201, 200])]
    {
        let cluster = TestCluster::start(peer_count).await?;
        let client = cluster.get_client(0);
        for (path, expected_status) in ["/v1/records", "/v1/records/batch"]
            .into_iter()
            .zip(expected_statuses)
        {
            let request =
                client.build_request(Method::POST, &format!("{path}?timeout_ms={timeout_ms}"));
            assert_eq!(
                client
                    .send_request(request, stream.clone().into())
                    .await?
                    .status(),
                expected_status
            );
        }
    }
    Ok(())
}

#[tokio::test]
async fn peer_with_one_core_serves_a_withdrawal() -> Result<()> {
    let cluster =
        TestCluster::start_with(4, |spec| spec.extra_arguments.push("--cores=1".into())).await?;
    let client = cluster.get_client(0);
    let request = client.build_request(Method::POST, "/v1/records");
    let response = client.send_request(request, "lynx".into()).await?;
    let result: serde_json::Value = serde_json::from_slice(response.body())?;
    let request = client.build_request(Method::POST, "/v1/withdrawals");
    let body = json!({"ids": [result["id"]]}).to_string();
    let response = client.send_request(request, body.into()).await?;
    assert_eq!(response.status(), 200);
    Ok(())
}

#[tokio::test]
async fn resubmission_is_idempotent_and_results_survive_a_restart() -> Result<()> {
    let mut cluster = TestCluster::start(4).await?;
    let records = create_records(0..20);
    save_records(cluster.get_client(0), &records).await?;
    let results = save_records(
        cluster.get_client(0),
        &[&records[..], &records[..]].concat(),
    )
    .await?;
    cluster.peers[0].restart().await?;
    let client = cluster.get_client(0);
    assert_eq!(
        client.get_write_result(results[0].id).await?.as_ref(),
        Some(&results[0])
    );
    assert_eq!(client.get_status().await?.record_count, 20);
    Ok(())
}

#[tokio::test]
async fn record_is_decoded_only_for_clients_that_accept_json() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let client = cluster.get_client(0);
    let record = sign_record(0, -5, b"<b>");
    let id = client
        .write_records(std::slice::from_ref(&record), Default::default())
        .await?[0]
        .id;
    let read_as = |media_type| {
        let request = client.build_request(Method::GET, &format!("/v1/records/{id}"));
        client.send_request(request.header("accept", media_type), Bytes::new())
    };
    let response = read_as("text/html, */*").await?;
    assert_eq!(
        response.headers()["content-type"],
        "application/octet-stream"
    );
    assert_eq!(response.headers()["x-content-type-options"], "nosniff");
    assert_eq!(response.body(), &record);
    let expected = json!({
        "id": id,
        "author": create_author_key(0).public_key(),
        "timestamp_us": -5,
        "payload_base64": "PGI+",
        "payload_text": "<b>",
        "is_confirmed": true,
        "signature": hex::encode(&record[record.len() - 64..]),
    });
    assert_eq!(
        serde_json::from_slice::<serde_json::Value>(read_as("application/json").await?.body())?,
        expected
    );
    Ok(())
}

#[tokio::test]
async fn local_ids_status_and_metrics_agree() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let client = cluster.get_client(0);
    assert_eq!(client.list_local_ids().await?, []);
    let records = create_records(0..10_000);
    client.write_records(&records, Default::default()).await?;
    let mut expected_ids: Vec<_> = records.iter().map(compute_id).collect();
    expected_ids.sort();
    assert_eq!(client.list_local_ids().await?, expected_ids);
    assert_eq!(client.get_status().await?.record_count, 10_000);
    assert!(
        str::from_utf8(&client.get_bytes("/metrics").await?)?.contains("\nlumen_records 10000")
    );
    Ok(())
}

#[tokio::test]
async fn openapi_description_is_self_contained_and_matches_the_status() -> Result<()> {
    let cluster = TestCluster::start(1).await?;
    let client = cluster.get_client(0);
    let body = client.get_bytes("/openapi.json").await?;
    let description: serde_json::Value = serde_json::from_slice(&body)?;
    let schemas = &description["components"]["schemas"];
    for reference in str::from_utf8(&body)?
        .split("#/components/schemas/")
        .skip(1)
    {
        let (name, _) = reference.split_once('"').unwrap();
        assert!(schemas[name].is_object(), "the schema {name} is missing");
    }
    let status = json!(client.get_status().await?);
    let properties = schemas["PeerStatus"]["properties"].as_object().unwrap();
    assert_eq!(
        BTreeSet::from_iter(properties.keys()),
        status.as_object().unwrap().keys().collect()
    );
    Ok(())
}

async fn list_all_pages(client: &Client, mut parameters: ListParameters) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    loop {
        let page = client.list_records(&parameters).await?;
        assert_eq!(page.uncovered_ranges, []);
        assert!(
            parameters
                .limit
                .is_none_or(|limit| page.records.len() <= limit)
        );
        records.extend(page.records);
        parameters.cursor = page.next_cursor;
        if parameters.cursor.is_none() {
            return Ok(records);
        }
    }
}

#[tokio::test]
async fn listing_pages_through_the_filtered_records_of_the_whole_ring() -> Result<()> {
    let cluster = TestCluster::start(12).await?;
    let encoded_records = create_records(0..600);
    save_records(cluster.get_client(0), &encoded_records).await?;
    cluster
        .wait_for_convergence(&encoded_records, TIMEOUT)
        .await?;
    let mut records = encoded_records
        .into_iter()
        .map(Record::decode)
        .collect::<Result<Vec<_>, _>>()?;
    records.sort_by_key(Record::id);
    let client = cluster.get_client(11);
    assert_eq!(
        list_all_pages(
            client,
            ListParameters {
                limit: Some(70),
                ..Default::default()
            }
        )
        .await?,
        records
    );

    let body = client
        .get_bytes("/v1/records?since_us=&until_us=&author=")
        .await?;
    let page: RecordPage<DecodedRecord> = serde_json::from_slice(&body)?;
    let is_in_page = |id: &RecordId| page.next_cursor.is_none_or(|cursor| id.prefix() < cursor);
    assert!(
        page.records
            .iter()
            .map(|record| record.id)
            .eq(records.iter().map(Record::id).filter(is_in_page))
    );

    let author = create_author_key(1).public_key();
    records.retain(|record| record.author() == author);
    let mut timestamps: Vec<_> = records.iter().map(|record| record.timestamp().0).collect();
    timestamps.sort();
    let (since_us, until_us) = (timestamps[50], timestamps[150]);
    records.retain(|record| (since_us..until_us).contains(&record.timestamp().0));
    let filter = ListParameters {
        since_us: Some(since_us),
        until_us: Some(until_us),
        author: Some(author),
        ..Default::default()
    };
    assert_eq!(list_all_pages(client, filter).await?, records);
    Ok(())
}

#[tokio::test]
async fn write_listing_includes_the_cursor_and_the_last_address() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let client = cluster.get_client(0);
    save_records(client, &create_records(0..10)).await?;
    let ids = client.list_local_ids().await?;
    for (first_index, last_index, expected_ids) in [(2, 6, &ids[2..=6]), (6, 2, &[])] {
        let parameters = WriteListParameters {
            cursor: Some(ids[first_index].prefix()),
            last_address: Some(ids[last_index].prefix().address()),
            pending: false,
        };
        let page = client.list_writes(&parameters).await?;
        let listed_ids = BTreeSet::from_iter(page.records.iter().map(Record::id));
        assert_eq!(Vec::from_iter(listed_ids), expected_ids);
        assert_eq!(page.next_cursor, None);
        let prefixes = client.list_write_ids(&parameters).await?.records;
        let IdSum { count, sum } = client.sum_write_ids(&parameters).await?;
        let numbers = prefixes.iter().map(|id| id.to_u128());
        assert_eq!(count, expected_ids.len() as u64);
        assert_eq!(sum.to_u128(), numbers.fold(0, u128::wrapping_add));
        assert_eq!(
            prefixes,
            Vec::from_iter(expected_ids.iter().map(RecordId::prefix))
        );
    }
    Ok(())
}

#[tokio::test]
async fn write_lookup_pages_through_only_the_given_own_records() -> Result<()> {
    let cluster = TestCluster::start(4).await?;
    let client = cluster.get_client(0);
    let records = create_records_of_size(0..80, 65_536);
    save_records(client, &records[..75]).await?;
    save_records(cluster.get_client(1), &records[75..]).await?;
    let absent_ids = (0..MAX_PAGE_RECORDS as u128).map(|index| IdPrefix(index.to_be_bytes()));
    let ids = records[5..]
        .iter()
        .map(|record| compute_id(record).prefix());
    let mut ids = Vec::from_iter(ids.chain(absent_ids));
    ids.sort_unstable();
    let pending_page = client
        .look_up_writes(&ids[MAX_PAGE_RECORDS..], true)
        .await?;
    assert!(pending_page.records.is_empty());
    let mut pages = Vec::new();
    while !ids.is_empty() {
        let page = client.look_up_writes(&ids, false).await?;
        ids.retain(|id| page.next_cursor.is_some_and(|cursor| *id >= cursor));
        pages.push(page.records);
    }
    assert_eq!(Vec::from_iter(pages.iter().map(Vec::len)), [0, 64, 6]);
    assert!(
        BTreeSet::from_iter(pages.iter().flatten().map(Record::bytes))
            == BTreeSet::from_iter(&records[5..75])
    );
    Ok(())
}

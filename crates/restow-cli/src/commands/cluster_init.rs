//! `restow cluster init`: generates the configuration, the secrets and the certificate authority of a cluster.

use std::collections::HashMap;
use std::net::IpAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use restow_protocol::{ClusterConfig, NodeEntry, write_private_json_file};
use restow_types::{Error, NodeId, Result};

use crate::output::print_diagnostic;

const DEFAULT_PORT: u16 = 7100;

#[derive(clap::Args)]
pub struct Arguments {
    /// One per node. NAME defaults to HOST, and PORT to 7100
    #[arg(value_name = "[NAME=]HOST[:PORT][/RACK]", required = true, value_parser = parse_node)]
    nodes: Vec<NodeEntry>,
    /// The directory for nodes.json, cluster.json and ca.pem
    #[arg(long, value_name = "DIR", default_value = "restow-config")]
    output_dir: PathBuf,
}

fn parse_node(text: &str) -> Result<NodeEntry, String> {
    let (text, rack) =
        text.split_once('/').map_or((text, None), |(text, rack)| (text, Some(rack.to_owned())));
    let (name, address) = text.split_once('=').map_or((None, text), |(name, address)| (Some(name), address));
    let has_port = address.contains(':') && !address.ends_with(']');
    let address = if has_port { address.to_owned() } else { format!("{address}:{DEFAULT_PORT}") };
    let mut node = NodeEntry { address, rack, ..NodeEntry::default() };
    let (host, _) = node.split_address().map_err(|error| error.message)?;
    node.name = name.unwrap_or(host).to_owned();
    Ok(node)
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { mut nodes, output_dir: directory } = arguments;
    assign_ids(&mut nodes);
    let mut config = ClusterConfig::generate(nodes)?;
    config.cluster.validate()?;
    // On its own machine, a host name often resolves to a loopback address.
    let is_host_name = |host: &str| host != "localhost" && host.parse::<IpAddr>().is_err();
    if config.cluster.nodes.iter().any(|node| node.split_address().is_ok_and(|(host, _)| is_host_name(host)))
    {
        config.settings.listen_ip = Some(IpAddr::from([0, 0, 0, 0]));
    }

    let [config_file, cluster_file, certificate_file] =
        ["nodes.json", "cluster.json", "ca.pem"].map(|name| directory.join(name));
    if let Some(path) = [&config_file, &cluster_file].into_iter().find(|path| path.exists()) {
        return Err(Error::invalid_input(format!(
            "{} exists and holds the secrets of a cluster; pass another --output-dir",
            path.display()
        )));
    }
    let certificate = config.cluster.tls.ca_certificate.as_deref().unwrap_or_default();
    (std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory))
        .and_then(|()| std::fs::write(&certificate_file, certificate))
        .map_err(|error| {
            Error::invalid_input(format!("cannot use --output-dir {}: {error}", directory.display()))
        })?;
    write_private_json_file(&config_file, &config)?;
    write_private_json_file(&cluster_file, &config.cluster)?;
    print_diagnostic(format_args!(
        "wrote {} for every node, {} for the admin, and {} for HTTPS clients\n\
         start each node with: restow node --config nodes.json --name NAME",
        config_file.display(),
        cluster_file.display(),
        certificate_file.display()
    ));
    Ok(())
}

/// The directory's replicas are the nodes with the lowest ids, so ids go to the racks in turn.
fn assign_ids(nodes: &mut Vec<NodeEntry>) {
    let mut rack_sizes = HashMap::new();
    let get_index_in_rack = |node: NodeEntry| {
        let size = rack_sizes.entry(node.rack.clone()).or_insert(0);
        *size += 1;
        (*size, node)
    };
    let mut indexed_nodes: Vec<_> = nodes.drain(..).map(get_index_in_rack).collect();
    indexed_nodes.sort_by_key(|(index, _)| *index);
    nodes.extend((1..).zip(indexed_nodes).map(|(id, (_, node))| NodeEntry { id: NodeId(id), ..node }));
}

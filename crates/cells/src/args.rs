//! The flags that routers and `up` share.

use quillpath_node::args::{host_and_port, node_name, positive};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Cells")]
pub struct CellArgs {
    /// Makes this cluster one cell of a fleet, under this name
    #[arg(long, value_name = "NAME", value_parser = node_name)]
    pub cell: Option<String>,

    /// The cell's region. Requests stay in theirs while it has room
    #[arg(long, value_name = "NAME", value_parser = node_name, requires = "cell")]
    pub region: Option<String>,

    /// The --listen addresses of other cells' routers. Those that are left out are learnt from these
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = host_and_port)]
    #[arg(requires = "cell")]
    pub cell_peers: Vec<String>,

    /// The cell's capacity, against the others' [default: its number of workers]
    #[arg(long, value_name = "X", value_parser = positive, requires = "cell")]
    pub cell_weight: Option<f32>,

    /// How long the cell takes to fill when it joins a fleet that is in use, and to drain
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    pub cell_ramp_s: u32,

    /// Have the stores copy each conversation's blocks to the cell that would take it over
    // A lost cell's conversations then stay warm. It is off because paid links between zones cost
    // far more than computing again, and it doubles the disk. Turn it on where such links are free.
    // See journal/copies.md.
    #[arg(long, requires = "cell")]
    pub cell_copies: bool,
}

impl CellArgs {
    /// The same on a router's command line.
    pub fn flags(&self) -> Vec<String> {
        let values = [
            ("cell", self.cell.clone()),
            ("region", self.region.clone()),
            ("cell-peers", Some(self.cell_peers.join(",")).filter(|it| !it.is_empty())),
            ("cell-weight", self.cell_weight.map(|it| it.to_string())),
            ("cell-ramp-s", self.cell.as_ref().map(|_| self.cell_ramp_s.to_string())),
        ];
        let given = values.into_iter().filter_map(|(name, it)| Some([format!("--{name}"), it?]));
        given.flatten().chain(self.cell_copies.then(|| "--cell-copies".into())).collect()
    }
}

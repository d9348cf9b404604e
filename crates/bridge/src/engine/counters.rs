//! vLLM's counts of the tokens that it has looked up in caches. With its default flags, only these
//! show a hit.

use bytes::Bytes;
use hyper::Method;
use quillpath_core::BLOCK_TOKENS;

use super::Engine;
use crate::gauges::from_metrics;

/// Each is missing if the engine does not give it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counters {
    queries: Option<f64>,
    hits: Option<f64>,
    connector_queries: Option<f64>,
    /// Only an engine that speculates has it.
    pub accepted_drafts: Option<f64>,
}

/// The sum of a page's series of one `name` that have this `label`.
pub fn total(page: &str, name: &str, label: &str) -> Option<f64> {
    let series = page.lines().filter(|line| line.split(['{', ' ']).next() == Some(name));
    let series = series.filter(|line| line.contains(label));
    let values = series.map(|line| line.rsplit(' ').next()?.parse::<f64>().ok());
    values.reduce(|sum, value| Some(sum? + value?)).flatten()
}

impl Counters {
    pub async fn read(engine: &Engine) -> anyhow::Result<Self> {
        let page = engine.ask(Method::GET, "/metrics", Bytes::new()).await?;
        Ok(Self::parse(&String::from_utf8_lossy(&page), engine.rank))
    }

    /// Hits are those of one `rank`, which other ranks' trials and traffic must not blur.
    fn parse(page: &str, rank: Option<u16>) -> Self {
        let number = |rank: u16| from_metrics(page.as_bytes(), false).into_keys().nth(rank.into());
        let own = rank.and_then(number).map(|it| format!("engine=\"{it}\""));
        let own = own.as_deref().unwrap_or_default();
        let total = |name, label| total(page, name, label);
        let connector_hits = total("vllm:external_prefix_cache_hits_total", own).unwrap_or(0.0);
        Self {
            queries: total("vllm:prefix_cache_queries_total", own),
            hits: total("vllm:prefix_cache_hits_total", own).map(|hits| hits + connector_hits),
            connector_queries: total("vllm:external_prefix_cache_queries_total", ""),
            accepted_drafts: total("vllm:spec_decode_num_accepted_tokens_total", own),
        }
    }

    /// vLLM asks a KV connector, whichever it is, for every token that it does not hold itself.
    pub fn has_asked_connector(&self) -> Option<bool> {
        self.connector_queries.map(|it| it != 0.0)
    }

    pub fn count_hits(&self) -> bool {
        self.queries.is_some() && self.hits.is_some()
    }

    /// The tokens that have been looked up since `earlier`.
    pub fn queries_since(&self, earlier: &Self) -> Option<f64> {
        Some(self.queries? - earlier.queries?)
    }

    /// The hit of a prompt of so many `tokens`, if nothing that could hit was looked up beside it.
    pub fn lone_hit_since(&self, earlier: &Self, tokens: usize) -> Option<u32> {
        let others = self.queries_since(earlier)? - tokens as f64;
        let hit = self.hits? - earlier.hits?;
        ((0.0..BLOCK_TOKENS as f64).contains(&others) && hit >= 0.0).then_some(hit as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_engines_own_count_rules_out_a_connector() {
        let name = "vllm:external_prefix_cache_queries";
        let page = |count| {
            format!(
                "# HELP {name}_total a\n{name}_total{{engine=\"0\"}} 0.0\n\
                 {name}_total{{engine=\"1\"}} {count}\n{name}_created{{engine=\"0\"}} 1.7e+09"
            )
        };
        let pages = [page("0.0"), page("6e+02"), page("?"), String::new()];
        let found = pages.map(|it| Counters::parse(&it, None).has_asked_connector());
        assert_eq!(found, [Some(false), Some(true), None, None]);
    }

    #[test]
    fn a_hit_is_a_prompts_own_only_if_it_was_looked_up_alone() {
        let at = |queries: u32, hits: u32| {
            Counters::parse(
                &format!(
                    "vllm:prefix_cache_queries_total {queries}\nvllm:prefix_cache_hits_total {hits}"
                ),
                None,
            )
        };
        let hit = |later: Counters| later.lone_hit_since(&at(1000, 100), 600);
        assert_eq!([at(1600, 100), at(1601, 692)].map(hit), [Some(0), Some(592)]);
        let unclear = [at(1000, 100), at(1616, 116), at(1600, 0), Counters::default()];
        assert_eq!(unclear.map(hit), [None; 4]);
    }
}

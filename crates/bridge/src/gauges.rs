//! Engines' own accounts of their load, by data-parallel rank. Ranks are numbered across all the
//! nodes of a deployment, so one node's need not begin at 0.

use std::collections::BTreeMap;

use quillpath_engine::Gauges;
use serde::Deserialize;

const SETTINGS: &str = "vllm:cache_config_info";
/// The first is that of the model's smallest group of layers, and a hit needs the largest.
const BLOCK_SIZES: [&str; 3] =
    ["block_size", "effective_attention_block_size", "cache_hit_alignment_tokens"];

/// Reads SGLang's `/v1/loads`.
pub fn from_loads(json: &[u8], only_scores: bool) -> BTreeMap<u16, Gauges> {
    #[derive(Default, Deserialize)]
    struct Reply {
        loads: Vec<Rank>,
    }
    #[derive(Deserialize)]
    struct Rank {
        dp_rank: Option<u16>,
        num_running_reqs: u32,
        num_waiting_reqs: u32,
        max_running_requests: Option<u32>,
        max_total_num_tokens: Option<u64>,
        token_usage: f32,
        total_prefill_uncached_tokens: Option<u64>,
        #[serde(default)]
        disaggregation: serde_json::Value,
    }
    // These wait for the other side of a split, and not for a seat.
    const HANDOVERS: [&str; 3] = [
        "prefill_bootstrap_queue_reqs",
        "prefill_inflight_queue_reqs",
        "decode_transfer_queue_reqs",
    ];
    let ranks = serde_json::from_slice::<Reply>(json).unwrap_or_default().loads;
    let gauges = |rank: &Rank| Gauges {
        running: rank.num_running_reqs,
        waiting: rank.num_waiting_reqs,
        deferred: HANDOVERS.iter().filter_map(|it| rank.disaggregation[it].as_u64()).sum::<u64>()
            as u32,
        max_running: rank.max_running_requests,
        memory_tokens: rank.max_total_num_tokens,
        memory_share: rank.token_usage,
        looked_up: rank.total_prefill_uncached_tokens,
        progress: rank.total_prefill_uncached_tokens.filter(|_| only_scores),
        only_scores,
        ..Gauges::default()
    };
    ranks.iter().map(|rank| (rank.dp_rank.unwrap_or(0), gauges(rank))).collect()
}

/// Reads the `/metrics` of vLLM or llama.cpp.
pub fn from_metrics(text: &[u8], only_scores: bool) -> BTreeMap<u16, Gauges> {
    let mut ranks = BTreeMap::new();
    let steps =
        if only_scores { "vllm:prompt_tokens_total" } else { "vllm:generation_tokens_total" };
    let blank = Gauges { only_scores, ..Gauges::default() };
    let lines = str::from_utf8(text).unwrap_or_default().lines();
    // The settings come first, since other series count in their blocks.
    let settings = lines.clone().filter(|it| it.starts_with(SETTINGS));
    let count = settings.clone().count() as u64;
    for line in settings.chain(lines) {
        let Some((series, value)) = line.rsplit_once(' ') else { continue };
        let Ok(value) = value.parse::<f64>() else { continue };
        let (name, labels) = series.split_once('{').unwrap_or((series, ""));
        let label = |name| {
            let mut pairs = labels.split(['}', ',']).filter_map(|pair| pair.split_once('='));
            pairs.find(|pair| pair.0 == name)?.1.trim_matches('"').parse::<u64>().ok()
        };
        let set: &dyn Fn(&mut Gauges) = match name {
            "vllm:num_requests_running" | "llamacpp:requests_processing" => {
                &|it| it.running = value as u32
            }
            "vllm:num_requests_waiting" | "llamacpp:requests_deferred" => {
                &|it| it.waiting = value as u32
            }
            "vllm:num_requests_waiting_by_reason" if labels.contains(r#"reason="deferred""#) => {
                &|it| it.deferred = value as u32
            }
            "vllm:kv_cache_usage_perc" | "vllm:gpu_cache_usage_perc" => {
                &|it| it.memory_share = value as f32
            }
            _ if name == steps || name == "llamacpp:n_decode_total" => {
                &|it| it.progress = Some(value as u64)
            }
            SETTINGS => &|it| {
                let block = BLOCK_SIZES.into_iter().filter_map(label).max();
                it.block_tokens = block.and_then(|it| it.try_into().ok());
                let of_each_rank = label("num_gpu_blocks").map(|blocks| blocks / count);
                it.memory_tokens = label("kv_cache_size_tokens").or(it.in_tokens(of_each_rank));
            },
            "vllm:kv_offload_config_info" => {
                &|it| it.host_tokens = it.host_tokens.max(label("cpu_kv_cache_size_tokens"))
            }
            "vllm:simple_kv_offload_info" => {
                &|it| it.host_tokens = it.host_tokens.max(it.in_tokens(label("capacity_blocks")))
            }
            "vllm:external_prefix_cache_queries_total" if value > 0.0 => {
                &|it| it.host_tokens = it.host_tokens.max(Some(0))
            }
            "vllm:prefix_cache_queries_total" => &|it| it.looked_up = Some(value as u64),
            "vllm:prefix_cache_hits_total" | "vllm:external_prefix_cache_hits_total" => {
                &|it| it.hit = it.hit.saturating_add(value as u64)
            }
            _ => continue,
        };
        set(ranks.entry(label("engine").unwrap_or(0) as u16).or_insert(blank));
    }
    ranks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_rank_of_a_vllm_has_its_own_gauges() {
        let text = r#"# TYPE vllm:num_requests_running gauge
vllm:num_requests_running{engine="0",model_name="a b"} 1.0
vllm:num_requests_running{engine="1",model_name="a b"} 8.0
vllm:num_requests_waiting{engine="1",model_name="a b"} 3.0
vllm:num_requests_waiting_by_reason{engine="1",model_name="a b",reason="capacity"} 1.0
vllm:num_requests_waiting_by_reason{engine="1",model_name="a b",reason="deferred"} 2.0
vllm:kv_cache_usage_perc{engine="1",model_name="a b"} 0.5
vllm:generation_tokens_total{engine="1",model_name="a b"} 1.2e+06
vllm:cache_config_info{hash_block_size="None",block_size="128",engine="1",num_gpu_blocks="364"} 1.0"#;
        let second = Gauges {
            running: 8,
            waiting: 3,
            deferred: 2,
            memory_tokens: Some(46_592),
            memory_share: 0.5,
            block_tokens: Some(128),
            progress: Some(1_200_000),
            ..Gauges::default()
        };
        let first = Gauges { running: 1, ..Gauges::default() };
        assert_eq!(from_metrics(text.as_bytes(), false), [(0, first), (1, second)].into());
        assert!(from_metrics(b"{}", false).is_empty());
    }

    #[test]
    fn a_vllm_tells_the_size_of_each_tier() {
        let tiers = |page: &[&str]| {
            let it = from_metrics(page.join(" 1\n").as_bytes(), false)[&0];
            (it.memory_tokens, it.host_tokens)
        };
        let old =
            |rank| format!(r#"{SETTINGS}{{block_size="4",num_gpu_blocks="50",engine="{rank}"}}"#);
        let new = old(0)
            .replace('{', r#"{effective_attention_block_size="256",kv_cache_size_tokens="900","#);
        let host = r#"vllm:kv_offload_config_info{cpu_kv_cache_size_tokens="7000"}"#;
        let simple = r#"vllm:simple_kv_offload_info{capacity_blocks="10"}"#;
        let connector = "vllm:external_prefix_cache_queries_total";
        assert_eq!(tiers(&[&old(0), &old(1), ""]), (Some(100), None));
        assert_eq!(tiers(&[&new, connector, ""]), (Some(900), Some(0)));
        assert_eq!(tiers(&[host, &new, connector, ""]), (Some(900), Some(7000)));
        assert_eq!(tiers(&[simple, &new, connector, ""]), (Some(900), Some(2560)));
    }

    #[test]
    fn sglang_tells_its_seats() {
        let json = br#"{"loads":[{"dp_rank":0,"num_running_reqs":8,"num_waiting_reqs":2,
            "max_total_num_tokens":40000,"max_running_requests":8,"token_usage":0.25}]}"#;
        let gauges = from_loads(json, false)[&0];
        assert_eq!((gauges.running, gauges.waiting, gauges.max_running), (8, 2, Some(8)));
    }
}

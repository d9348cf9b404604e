//! The report in words.

use std::fmt;

use super::{FastTiers, Report, StepReport};
use crate::args::{Format, Profile};
use crate::measure::{MINIMUM_RUN, Quantiles, Summary};

pub fn time(seconds: f64) -> String {
    match seconds {
        f64::INFINITY => "endless".to_owned(),
        1.0.. => format!("{seconds:.2} s"),
        0.01.. => format!("{:.0} ms", seconds * 1e3),
        _ => format!("{:.1} ms", seconds * 1e3),
    }
}

pub fn percent(share: f64) -> String {
    format!("{:.1}%", 100.0 * share)
}

pub fn verdict(summary: &Summary) -> String {
    match summary.sustained {
        true => "sustained".to_owned(),
        false if summary.offer.requests == 0 => "no request fell within it".to_owned(),
        false if summary.breaches.is_empty() => "within the limits".to_owned(),
        false if summary.is_promising() => "promising, for so short a step".to_owned(),
        false => summary.breaches.join("; "),
    }
}

/// Escapes control characters, so that a name from outside cannot drive the terminal.
pub fn printable(text: &str) -> String {
    let escape = |c: char| if c.is_control() { c.escape_debug().to_string() } else { c.into() };
    text.chars().map(escape).collect()
}

/// One step in one line. Its answers are yet to be checked, so it is not called sustained.
pub fn step_line(summary: &Summary) -> String {
    let summary = &Summary { sustained: false, ..summary.clone() };
    format!(
        "{:>8.1}/s for {:>3.0} s, {:>5} of the ceiling, extra wait p90 {:>7} p99 {:>7}: {}",
        summary.offer.rate,
        summary.offer.seconds,
        percent(summary.share_of_ceiling),
        time(summary.extra_wait.p90),
        time(summary.extra_wait.p99),
        verdict(summary),
    )
}

fn spread(Quantiles { p50, p90, p99, max }: Quantiles) -> String {
    format!("p50 {}, p90 {}, p99 {}, worst {}", time(p50), time(p90), time(p99), time(max))
}

impl Report {
    pub(super) fn title(&self) -> String {
        let (setup, fleet) = (&self.setup, &self.setup.fleet);
        let kind = match setup.profile {
            _ if setup.real_engines.is_some() => "real engines",
            Profile::Light => "light workers",
            Profile::Full => "full workers",
        };
        format!(
            "{}{} as {}, on {} {kind} of {} blocks at speed {}",
            setup.traffic,
            setup.seed.map_or(String::new(), |seed| format!(" (seed {seed})")),
            if setup.format == Format::Chat { "chat text" } else { "token ids" },
            fleet.workers,
            fleet.blocks_per_worker,
            (1000.0 * fleet.speed).round() / 1000.0,
        )
    }

    /// Labelled figures of the main step and of the run.
    pub(super) fn rows(&self) -> Vec<(&'static str, String)> {
        let mut rows = self.main_step().map_or(Vec::new(), StepReport::rows);
        if self.steps.len() > 1 && self.sustained_rate.is_none() {
            let kept = self.steps.iter().map(|it| &it.summary).filter(|it| it.breaches.is_empty());
            let whole = kept.filter(|it| it.offer.seconds >= MINIMUM_RUN.as_secs_f64());
            let best = whole.map(|it| it.offer.rate).reduce(f64::max);
            let best =
                best.map_or(String::new(), |rate| format!(", though {rate:.1}/s kept the limits"));
            rows.insert(0, ("Sustained", format!("none of the rates that were tried{best}")));
        }
        let fast_tiers = match self.fast_tiers {
            FastTiers::Full => "full on every worker",
            FastTiers::NotFull => "not full",
            FastTiers::Unverified => "warmed up, but the workers could not be asked",
            FastTiers::ColdStart => "the trace starts cold",
        };
        rows.push(("Fast tiers", fast_tiers.to_owned()));
        if let Some(fit) = self.setup.real_engines.filter(|it| it.prompt_scale < 1.0) {
            let scale = percent(fit.prompt_scale);
            rows.push(("Prompts", format!("cut to {scale} of their length, to fit the window")));
        }
        let answers = match self.setup.real_engines {
            Some(_) => "their text was not checked, since the engines are real".into(),
            None => format!("{} checked, {} wrong", self.checked, self.wrong),
        };
        rows.push(("Answers", answers));
        rows.extend(self.failures.iter().map(|(cause, n)| ("Failure", format!("{n} × {cause}"))));
        rows.extend(self.warnings.iter().map(|warning| ("Warning", warning.clone())));
        rows
    }
}

impl StepReport {
    fn rows(&self) -> Vec<(&'static str, String)> {
        let (summary, offer) = (&self.summary, &self.summary.offer);
        let Summary { answered, refused, failed, wrong, cold_requests, .. } = summary;
        let bound = match offer.ceiling {
            rate if rate == offer.compute_ceiling => "compute",
            rate if rate == offer.memory_ceiling => "pinned memory",
            _ => "the links",
        };
        let share = percent(summary.share_of_ceiling);
        let cold = match cold_requests {
            0 => "none".to_owned(),
            count => format!("{} ({count})", spread(summary.cold_extra_wait)),
        };
        let mut rows = vec![
            (
                "Rate",
                format!("{:.1}/s for {:.0} s: {}", offer.rate, offer.seconds, verdict(summary)),
            ),
            (
                "Ceiling",
                format!("{:.1}/s, set by {bound}; the rate is {share} of it", offer.ceiling),
            ),
            ("Busiest 5 s", format!("{} of the fleet's compute", percent(offer.busiest_share))),
            (
                "Requests",
                format!(
                    "{answered} answered, {refused} refused, {failed} failed, {wrong} wrong; {} \
                     resends",
                    self.resends
                ),
            ),
            ("First token", spread(summary.first_token)),
            ("Extra wait", spread(summary.extra_wait)),
            ("  cold requests", cold),
        ];
        if self.passed_on_share > 0.0 {
            let share = percent(self.passed_on_share);
            rows.push(("Passed on", format!("{share} of the requests, as routers' weights asked")));
        }
        if let Some(waits) = self.answered_waits.filter(|_| (*answered as u64) < offer.requests) {
            for (label, waits) in
                [("First token", waits.first_token), ("Extra wait", waits.extra_wait)]
            {
                let after = rows.iter().position(|row| row.0 == label).map_or(0, |at| at + 1);
                rows.insert(after, ("  answered only", spread(waits)));
            }
        }
        if let Some(each) = self.sessions {
            rows.insert(0, ("Sessions", format!("{each} a worker")));
        }
        // Waits differ by size only when contexts are long.
        for class in summary.by_prompt_size.iter().filter(|_| summary.by_prompt_size.len() > 2) {
            let (size, waits, count) =
                (class.up_to_tokens / 1024, spread(class.extra_wait), class.requests);
            rows.push(("  by prompt size", format!("up to {size:>3}K: {waits} ({count})")));
        }
        rows.extend(summary.token_age.map(|ages| ("Tokens' ages", spread(ages))));
        if self.refusals > 0 {
            let (times, count) = (spread(self.refusal_time), self.refusals);
            rows.push(("Refusals took", format!("{times} ({count})")));
        }
        if self.not_sent > 0 {
            rows.push(("Not sent", format!("{} turns of conversations given up", self.not_sent)));
        }
        if let Some(worst) = &summary.worst_tenant {
            let (first_token, extra_wait) =
                (time(worst.first_token_p99), time(worst.extra_wait_p99));
            let figures = format!("p99 first token {first_token}, p99 extra wait {extra_wait}");
            rows.push(("Worst tenant", format!("{}: {figures}", worst.tenant)));
        }
        rows.push((
            "Tokens a request",
            format!(
                "{:.0}, of which {:.0} never seen; {} of those computed within the run",
                offer.mean_prompt_tokens,
                offer.mean_never_seen,
                percent(summary.computed_within_run)
            ),
        ));
        if let Some(t) = summary.tokens {
            rows.push((
                "  by source",
                format!(
                    "fast {:.0}, peer {:.0}, store {:.0}, computed {:.0} ({:.2} × never seen)",
                    t.fast, t.peer, t.store, t.computed, t.computed_per_never_seen
                ),
            ));
        }
        rows.push(("Own lateness", spread(self.lateness)));
        rows
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", printable(&self.title()))?;
        self.rows()
            .iter()
            .try_for_each(|(label, text)| write!(f, "\n  {label:<18}{}", printable(text)))
    }
}

//! The report as one HTML file, with no scripts and nothing loaded from outside.

use minijinja::{Environment, context};
use plotters::prelude::*;

use super::text::{percent, time, verdict};
use super::{Moment, Report, StepReport};
use crate::measure::{MINIMUM_RUN, Quantiles, Summary};

const SIZE: (u32, u32) = (900, 320);
/// The logarithmic axis of waits, in milliseconds. Endless waits are drawn at its top.
const WAITS: std::ops::Range<f64> = 1.0..30_000.0;
const COLOURS: [RGBColor; 3] =
    [RGBColor(0, 114, 178), RGBColor(230, 159, 0), RGBColor(204, 51, 17)];
const FONT: (&str, u32) = ("sans-serif", 16);

struct Point {
    x: f64,
    waits: Quantiles,
    /// Drawn as rings, off the lines.
    is_apart: bool,
}

impl Report {
    pub fn html(&self) -> anyhow::Result<String> {
        let mut by_rate: Vec<_> = self.steps.iter().map(|step| &step.summary).collect();
        by_rate.sort_by(|a, b| a.offer.rate.total_cmp(&b.offer.rate));
        // A backlog has no time to grow in a short step, so it is not on the line of whole ones.
        let is_whole = |summary: &Summary| summary.offer.seconds >= MINIMUM_RUN.as_secs_f64();
        let has_whole = by_rate.iter().any(|summary| is_whole(summary));
        let against_load = |waits: fn(&Summary) -> Quantiles, label| {
            let point = |summary: &&Summary| Point {
                x: summary.offer.rate,
                waits: waits(summary),
                is_apart: has_whole && !is_whole(summary),
            };
            let points: Vec<_> = by_rate.iter().map(point).collect();
            let left = points.first().map_or(0.0, |lowest| 0.95 * lowest.x);
            plot_waits(&points, left, "Requests a second", label)
        };
        let steps = self.steps.iter().map(|step| {
            let StepReport { summary, timeline, .. } = step;
            let point =
                |m: &Moment| Point { x: m.second as f64, waits: m.extra_wait, is_apart: false };
            let waits: Vec<_> = timeline.iter().map(point).collect();
            Ok(context! {
                rate => format!("{:.1}", summary.offer.rate),
                seconds => format!("{:.0}", summary.offer.seconds),
                share => percent(summary.share_of_ceiling),
                waits => [summary.first_token.p50, summary.first_token.p99,
                    summary.extra_wait.p90, summary.extra_wait.p99].map(time).to_vec(),
                refused => summary.refused,
                verdict => verdict(summary),
                is_main => self.main_step().is_some_and(|main| std::ptr::eq(main, step)),
                over_time => plot_waits(&waits, 0.0, "Seconds", "Extra wait, ms")?,
                offered => plot_offer(timeline)?,
            })
        });
        let page = context! {
            title => self.title(),
            rows => self.rows().into_iter().map(|(label, text)| vec![label.into(), text])
                .collect::<Vec<Vec<String>>>(),
            steps => steps.collect::<anyhow::Result<Vec<_>>>()?,
            first_token => against_load(|summary| summary.first_token, "First token, ms")?,
            extra_wait => against_load(|summary| summary.extra_wait, "Extra wait, ms")?,
        };
        Ok(Environment::new().render_named_str("report.html", include_str!("report.html"), page)?)
    }
}

fn plot_waits(points: &[Point], left: f64, x_label: &str, y_label: &str) -> anyhow::Result<String> {
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
        let right = points.last().map_or(1.0, |last| 1.05 * last.x.max(1.0));
        let mut chart = frame(&area).build_cartesian_2d(left..right, WAITS.log_scale())?;
        (chart.configure_mesh().x_desc(x_label).y_desc(y_label).label_style(FONT))
            .x_label_formatter(&|&x| (x as f32).to_string())
            .y_label_formatter(&|y| format!("{y:.0}"))
            .max_light_lines(0)
            .draw()?;
        let picks: [fn(&Quantiles) -> f64; 3] = [|q| q.p50, |q| q.p90, |q| q.p99];
        for (pick, colour) in picks.into_iter().zip(COLOURS) {
            let place = |p: &Point| (p.x, (1e3 * pick(&p.waits)).clamp(WAITS.start, WAITS.end));
            let apart = points.iter().filter(|point| point.is_apart);
            chart.draw_series(apart.map(|point| Circle::new(place(point), 4, colour)))?;
            let line = points.iter().filter(|point| !point.is_apart).map(place);
            let style = colour.filled().stroke_width(2);
            let dot = if points.len() < 30 { 4 } else { 0 };
            chart.draw_series(LineSeries::new(line, style).point_size(dot))?;
        }
    }
    Ok(svg)
}

fn plot_offer(timeline: &[Moment]) -> anyhow::Result<String> {
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (SIZE.0, 200)).into_drawing_area();
        let points = timeline.iter().map(|m| (m.second as f64, 100.0 * m.compute_share));
        let right = timeline.last().map_or(1.0, |moment| 1.05 * moment.second.max(1) as f64);
        let top = points.clone().map(|(_, y)| y).fold(100.0, f64::max);
        let mut chart = frame(&area).build_cartesian_2d(0.0..right, 0.0..1.05 * top)?;
        (chart.configure_mesh().x_desc("Seconds").y_desc("Offered, %").label_style(FONT))
            .x_label_formatter(&f64::to_string)
            .y_label_formatter(&f64::to_string)
            .y_labels(5)
            .max_light_lines(0)
            .draw()?;
        let grey = RGBColor(90, 90, 90);
        chart.draw_series(AreaSeries::new(points, 0.0, grey.mix(0.15)).border_style(grey))?;
    }
    Ok(svg)
}

fn frame<'a, 'b>(
    area: &'a DrawingArea<SVGBackend<'b>, plotters::coord::Shift>,
) -> ChartBuilder<'a, 'static, SVGBackend<'b>> {
    let mut builder = ChartBuilder::on(area);
    builder.margin(12).x_label_area_size(44).y_label_area_size(72);
    builder
}

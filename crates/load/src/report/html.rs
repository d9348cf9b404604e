//! The report as one HTML file, with no scripts and nothing loaded from outside.

use std::ops::Range;

use minijinja::{Environment, context};
use plotters::prelude::*;

use super::text::{percent, time, verdict};
use super::{Moment, Report, StepReport, Waits};
use crate::measure::{MINIMUM_RUN, Quantiles, Summary};

const SIZE: (u32, u32) = (900, 320);
/// The logarithmic axis of waits, in milliseconds.
const WAITS: Range<f64> = 1.0..30_000.0;
const COLOURS: [RGBColor; 3] =
    [RGBColor(0, 114, 178), RGBColor(230, 159, 0), RGBColor(204, 51, 17)];
const REFUSED: Look = Look { label: "Refused, %", colour: COLOURS[2], least_top: 1.0 };
/// A count and not a share, since one failure among millions of requests spoils a run.
const FAILED: Look =
    Look { label: "Failed or wrong", colour: RGBColor(136, 34, 136), least_top: 4.0 };
const OFFERED: Look = Look { label: "Offered, %", colour: RGBColor(90, 90, 90), least_top: 100.0 };
const FONT: (&str, u32) = ("sans-serif", 16);

/// How one of the small plots is drawn.
struct Look {
    label: &'static str,
    colour: RGBColor,
    /// The axis reaches at least this far.
    least_top: f64,
}

struct Point {
    x: f64,
    waits: Quantiles,
    /// Drawn as rings, off the lines.
    is_apart: bool,
}

impl Report {
    pub fn html(&self) -> anyhow::Result<String> {
        let mut by_rate: Vec<_> = self.steps.iter().collect();
        by_rate.sort_by(|a, b| a.summary.offer.rate.total_cmp(&b.summary.offer.rate));
        // A backlog has no time to grow in a short step, so it is not on the line of whole ones.
        let is_whole = |step: &StepReport| step.summary.offer.seconds >= MINIMUM_RUN.as_secs_f64();
        let has_whole = by_rate.iter().any(|step| is_whole(step));
        let rates = span(by_rate.iter().map(|step| step.summary.offer.rate));
        let against_load = |waits: fn(Waits) -> Quantiles, label| {
            let point = |step: &&StepReport| {
                let (x, is_apart) = (step.summary.offer.rate, has_whole && !is_whole(step));
                Some(Point { x, waits: waits(step.answered_waits?), is_apart })
            };
            let points: Vec<_> = by_rate.iter().map(point).collect();
            plot_waits(&points, rates.clone(), "Requests a second", label)
        };
        let area_against_load = |value: fn(&Summary) -> f64, look| {
            let point = |step: &&StepReport| (step.summary.offer.rate, value(&step.summary));
            let points: Vec<_> = by_rate.iter().map(point).collect();
            plot_area(&points, rates.clone(), "Requests a second", look)
        };
        let steps = self.steps.iter().map(|step| {
            let StepReport { summary, timeline, answered_waits, .. } = step;
            let point = |m: &Moment| {
                Some(Point { x: m.second as f64, waits: m.answered_waits?.extra_wait, is_apart: false })
            };
            let waits: Vec<_> = timeline.iter().map(point).collect();
            let seconds = 0.0..span(timeline.iter().map(|m| m.second as f64)).end;
            let over_time = |value: fn(&Moment) -> f64, look| {
                let points: Vec<_> = timeline.iter().map(|m| (m.second as f64, value(m))).collect();
                plot_area(&points, seconds.clone(), "Seconds", look)
            };
            Ok(context! {
                rate => format!("{:.1}", summary.offer.rate),
                seconds => format!("{:.0}", summary.offer.seconds),
                share => percent(summary.share_of_ceiling),
                waits => answered_waits.map_or(vec!["none".into(); 4], |Waits { first_token, extra_wait }| {
                    [first_token.p50, first_token.p99, extra_wait.p90, extra_wait.p99].map(time).to_vec()
                }),
                refused => summary.refused,
                failed => summary.failed + summary.wrong,
                verdict => verdict(summary),
                is_main => self.main_step().is_some_and(|main| std::ptr::eq(main, step)),
                over_time => plot_waits(&waits, seconds.clone(), "Seconds", "Extra wait, ms")?,
                refusals => over_time(|m| 100.0 * m.refused as f64 / m.requests as f64, REFUSED)?,
                failures => over_time(|m| (m.unanswered - m.refused) as f64, FAILED)?,
                offered => over_time(|m| 100.0 * m.compute_share, OFFERED)?,
            })
        });
        let page = context! {
            title => self.title(),
            rows => self.rows().into_iter().map(|(label, text)| vec![label.into(), text])
                .collect::<Vec<Vec<String>>>(),
            steps => steps.collect::<anyhow::Result<Vec<_>>>()?,
            first_token => against_load(|waits| waits.first_token, "First token, ms")?,
            extra_wait => against_load(|waits| waits.extra_wait, "Extra wait, ms")?,
            refusals => area_against_load(
                |it| 100.0 * it.refused as f64 / it.offer.requests.max(1) as f64, REFUSED)?,
            failures => area_against_load(|it| (it.failed + it.wrong) as f64, FAILED)?,
        };
        Ok(Environment::new().render_named_str("report.html", include_str!("report.html"), page)?)
    }
}

/// An axis with a little room on both sides of these rising values.
fn span(mut values: impl DoubleEndedIterator<Item = f64>) -> Range<f64> {
    let first = values.next().unwrap_or(0.0);
    0.95 * first..1.05 * values.next_back().unwrap_or(first).max(1.0)
}

/// The lines break wherever nothing was answered.
fn plot_waits(
    points: &[Option<Point>],
    xs: Range<f64>,
    x_label: &str,
    y_label: &str,
) -> anyhow::Result<String> {
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
        let mut chart = frame(&area).build_cartesian_2d(xs, WAITS.log_scale())?;
        (chart.configure_mesh().x_desc(x_label).y_desc(y_label).label_style(FONT))
            .x_label_formatter(&|&x| (x as f32).to_string())
            .y_label_formatter(&|y| format!("{y:.0}"))
            .max_light_lines(0)
            .draw()?;
        let picks: [fn(&Quantiles) -> f64; 3] = [|q| q.p50, |q| q.p90, |q| q.p99];
        for (pick, colour) in picks.into_iter().zip(COLOURS) {
            let place = |p: &Point| (p.x, (1e3 * pick(&p.waits)).clamp(WAITS.start, WAITS.end));
            let apart = points.iter().flatten().filter(|point| point.is_apart);
            chart.draw_series(apart.map(|point| Circle::new(place(point), 4, colour)))?;
            let style = colour.filled().stroke_width(2);
            for run in points.split(Option::is_none).filter(|run| !run.is_empty()) {
                let line = run.iter().flatten().filter(|point| !point.is_apart).map(place);
                let dot = if points.len() < 30 || run.len() == 1 { 4 } else { 0 };
                chart.draw_series(LineSeries::new(line, style).point_size(dot))?;
            }
        }
    }
    Ok(svg)
}

fn plot_area(
    values: &[(f64, f64)],
    xs: Range<f64>,
    x_label: &str,
    Look { label: y_label, colour, least_top }: Look,
) -> anyhow::Result<String> {
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (SIZE.0, 200)).into_drawing_area();
        let points = values.iter().copied();
        let top = points.clone().map(|(_, y)| y).fold(least_top, f64::max);
        let mut chart = frame(&area).build_cartesian_2d(xs, 0.0..1.05 * top)?;
        (chart.configure_mesh().x_desc(x_label).y_desc(y_label).label_style(FONT))
            .x_label_formatter(&|&x| (x as f32).to_string())
            .y_label_formatter(&|&y| (y as f32).to_string())
            .y_labels(5)
            .max_light_lines(0)
            .draw()?;
        let dots = points.clone().filter(|_| values.len() < 30);
        chart.draw_series(dots.map(|point| Circle::new(point, 4, colour.filled())))?;
        chart.draw_series(AreaSeries::new(points, 0.0, colour.mix(0.15)).border_style(colour))?;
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

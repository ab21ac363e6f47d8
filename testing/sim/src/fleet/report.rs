//! The figures and curves of one run.

use crate::fleet::measurements::PhaseRecord;
use crate::usage::Usage;
use anyhow::Result;
use plotters::prelude::*;
use std::fmt;
use std::path::Path;
use std::time::Duration;

/// A curve shows an infinite latency as this many milliseconds.
const MAX_PLOTTED_MILLIS: f64 = 10_000.0;

/// The figures and curves of one run. It displays as a Markdown table.
#[derive(Default)]
pub struct Report {
    figures: Vec<(String, f64)>,
    /// Latency in milliseconds over the number of nines of its percentile.
    curves: Vec<(String, Vec<(f64, f64)>)>,
}

/// Returns the `quantile` of sorted microseconds, in milliseconds.
pub(crate) fn get_quantile_millis(sorted_micros: &[u32], quantile: f64) -> f64 {
    let position = ((sorted_micros.len() as f64 * quantile).ceil() as usize).saturating_sub(1);
    match sorted_micros.get(position) {
        Some(&u32::MAX) => f64::INFINITY,
        Some(&micros) => f64::from(micros) / 1000.0,
        None => f64::NAN,
    }
}

impl Report {
    /// Returns the figure called `name`, or NaN.
    pub fn get_figure(&self, name: &str) -> f64 {
        self.figures.iter().find(|figure| figure.0 == name).map_or(f64::NAN, |figure| figure.1)
    }

    pub(crate) fn add_figure(&mut self, name: impl Into<String>, value: f64) {
        let name = name.into();
        tracing::info!("{name}: {value:.3}");
        self.figures.push((name, value));
    }

    pub(crate) fn add_latencies(&mut self, label: &str, mut micros: Vec<u32>) {
        micros.sort_unstable();
        for (name, quantile) in [("p50", 0.5), ("p99", 0.99), ("p99.9", 0.999)] {
            self.add_figure(format!("{label}: {name}, ms"), get_quantile_millis(&micros, quantile));
        }
        let get_point = |nines: f64| {
            (nines, get_quantile_millis(&micros, 1.0 - 0.1_f64.powf(nines)).clamp(1.0, MAX_PLOTTED_MILLIS))
        };
        self.curves.push((label.into(), (3..=40).map(|tenths| get_point(f64::from(tenths) / 10.0)).collect()));
    }

    pub(crate) fn add_phase(&mut self, label: &str, record: PhaseRecord) {
        let send_count = (record.acknowledged_count + record.failed_count) as f64;
        self.add_figure(format!("{label}: sends"), send_count);
        self.add_figure(format!("{label}: acknowledged, %"), 100.0 * record.acknowledged_count as f64 / send_count);
        self.add_latencies(label, record.latencies);
    }

    /// Adds the rates of one process that used `usage` in `duration`.
    pub(crate) fn add_usage(&mut self, label: &str, usage: Usage, duration: Duration) {
        let rates = [
            ("datagrams/s", (usage.sent_datagram_count + usage.received_datagram_count) as f64),
            ("kB/s sent", usage.sent_bytes as f64 / 1e3),
            ("kB/s received", usage.received_bytes as f64 / 1e3),
            ("dropped datagrams/s", usage.dropped_datagram_count as f64),
        ];
        for (name, total) in rates {
            self.add_figure(format!("{label}: {name}"), total / duration.as_secs_f64());
        }
        if !usage.cpu_time.is_zero() {
            self.add_figure(format!("{label}: % of a core"), 100.0 * usage.cpu_time.div_duration_f64(duration));
        }
    }

    /// Writes the latency curves whose labels contain one of `words` as an SVG file.
    pub fn write_plot(&self, path: &Path, title: &str, words: &[String]) -> Result<()> {
        let area = SVGBackend::new(path, (760, 400)).into_drawing_area();
        area.fill(&WHITE)?;
        let mut chart = ChartBuilder::on(&area)
            .caption(title, ("sans-serif", 18))
            .margin(16)
            .x_label_area_size(40)
            .y_label_area_size(60)
            .build_cartesian_2d(0.0..4.0, (1.0..MAX_PLOTTED_MILLIS).log_scale())?;
        chart
            .configure_mesh()
            .x_labels(5)
            .max_light_lines(0)
            .x_label_formatter(&|&nines| format!("p{}", (1e4 - 1e4 * 0.1_f64.powf(nines)).round() / 100.0))
            .y_label_formatter(&|millis| format!("{millis}"))
            .y_desc("latency, ms (simulated)")
            .draw()?;
        let curves = self.curves.iter().filter(|(label, _)| words.iter().any(|word| label.contains(word)));
        for (index, (label, points)) in curves.enumerate() {
            let style = [BLUE, RED, BLACK, MAGENTA, GREEN, CYAN][index % 6].stroke_width(2);
            let series = chart.draw_series(LineSeries::new(points.iter().copied(), style))?;
            series.label(label).legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], style));
        }
        chart.configure_series_labels().position(SeriesLabelPosition::UpperLeft).background_style(WHITE).draw()?;
        Ok(area.present()?)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "| figure (simulated) | value |\n|---|---|")?;
        for (name, value) in &self.figures {
            let precision =
                if value.fract() == 0.0 { 0 } else { (2.0 - value.abs().log10().floor()).max(0.0) as usize };
            writeln!(formatter, "| {name} | {value:.precision$} |")?;
        }
        Ok(())
    }
}

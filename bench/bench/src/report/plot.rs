//! The report's SVG plots.

use super::{Report, summary::Latency};
use crate::measure::Second;
use anyhow::Result;
use plotters::prelude::*;

const COLORS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(230, 159, 0), RGBColor(0, 158, 115), RGBColor(213, 94, 0)];

/// A label and its points.
type Series = (&'static str, Vec<(f64, f64)>);

/// Returns the name and the SVG text of each plot.
pub fn draw_plots(report: &Report) -> Result<Vec<(&'static str, String)>> {
    let by_second = |label, get_value: fn(&Second) -> f64| -> Series {
        (label, report.timeline.iter().map(|row| (row.second as f64, get_value(&row.counts))).collect())
    };
    let by_phase = |label, get_value: fn(Latency) -> f64| -> Series {
        let points = report.phases.iter().filter_map(|summary| {
            let (start, value) = (summary.start_second as f64, get_value(summary.delivery?));
            Some([(start, value), (start + f64::from(summary.phase.seconds), value)])
        });
        (label, points.flatten().collect())
    };
    let throughput = [
        by_second("deliveries", |second| second.delivery_count as f64),
        by_second("acknowledged sends", |second| second.acknowledged_count as f64),
        by_second("late deliveries", |second| second.late_count as f64),
        by_second("failed sends", |second| second.failed_count as f64),
    ];
    let latency = [
        by_phase("p50", |latency| latency.p50_ms.0),
        by_phase("p99", |latency| latency.p99_ms.0),
        by_phase("p99.9", |latency| latency.p999_ms.0),
    ];
    let stalls = [
        by_second("slowest delivery", |second| second.max_delivery_latency_us as f64 / 1e3),
        by_second("longest stall of a send", |second| second.max_stall_us as f64 / 1e3),
    ];
    Ok(vec![
        ("throughput", draw_plot("Throughput", "per second", 1.0, &throughput)?),
        ("latency", draw_plot("Delivery latency by phase (the top edge is infinite)", "ms", 0.1, &latency)?),
        ("stalls", draw_plot("Worst case by scheduled second", "ms", 0.1, &stalls)?),
    ])
}

/// Draws lines over time on a logarithmic axis that starts at `min_value`.
fn draw_plot(title: &str, unit: &str, min_value: f64, series: &[Series]) -> Result<String> {
    let points = || series.iter().flat_map(|(_, points)| points);
    let max_second = points().map(|point| point.0).fold(1.0, f64::max);
    let max_value = 4.0 * points().map(|point| point.1).filter(|value| value.is_finite()).fold(min_value, f64::max);
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (900, 360)).into_drawing_area();
        area.fill(&WHITE)?;
        let mut builder = ChartBuilder::on(&area);
        builder.caption(title, ("sans-serif", 20)).margin(12).x_label_area_size(40).y_label_area_size(80);
        let mut chart = builder.build_cartesian_2d(0.0..max_second, (min_value..max_value).log_scale())?;
        let format_label = |value: &f64| format!("{}", (value * 100.0).round() / 100.0);
        let mut mesh = chart.configure_mesh();
        mesh.x_desc("seconds").y_desc(unit).max_light_lines(0).label_style(("sans-serif", 14));
        mesh.x_label_formatter(&format_label).y_label_formatter(&format_label).draw()?;
        for ((label, points), color) in series.iter().zip(COLORS) {
            let style = color.stroke_width(2);
            let line = LineSeries::new(
                points.iter().map(|&(second, value)| (second, value.clamp(min_value, max_value))),
                style,
            );
            chart.draw_series(line)?.label(*label).legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], style));
        }
        chart.configure_series_labels().label_font(("sans-serif", 14)).background_style(WHITE.mix(0.8)).draw()?;
        area.present()?;
    }
    Ok(svg)
}

#[cfg(test)]
mod tests {
    use super::{super::result::tests::create_result, *};

    #[test]
    fn plots_are_drawn_with_infinite_latency_and_without_samples() {
        let mut overloaded = create_result(0, 2, 2);
        overloaded.measurements.get_phase(1).delivery_latency[0].record_infinite(1_000_000);
        for result in [overloaded, create_result(0, 0, 0)] {
            let plots = draw_plots(&Report::merge_results(&[result]).unwrap()).unwrap();
            assert!(plots.iter().all(|(_, svg)| svg.starts_with("<svg") && !svg.contains("NaN")));
        }
    }
}

//! Stacked bar charts, as inline SVG.

use std::fmt::Write;

const WIDTH: f64 = 560.0;
const HEIGHT: f64 = 190.0;
/// Room for the axes' labels.
const LEFT: f64 = 46.0;
const TOP: f64 = 10.0;
const BELOW: f64 = 22.0;
const MOST_LABELS: usize = 7;

/// One bar.
pub struct Bar {
    /// Under it.
    pub label: String,
    /// Shown when it is pointed at.
    pub title: String,
    /// From the bottom up, in the order of the legend.
    pub parts: Vec<f64>,
}

/// A chart with its legend, which names the bars' parts. No text is escaped.
pub fn bars(title: &str, legend: &[&str], bars: &[Bar]) -> String {
    let highest = bars.iter().map(|bar| bar.parts.iter().sum()).fold(0.0, f64::max);
    let tick = round_step(if highest > 0.0 { highest / 4.0 } else { 1.0 });
    let ticks = (highest / tick).ceil().max(1.0);
    let y_of = |value: f64| TOP + HEIGHT * (1.0 - value / (ticks * tick));
    let mut svg = String::new();
    for value in (0..=ticks as u32).map(|it| f64::from(it) * tick) {
        let (y, x, label) = (y_of(value), LEFT - 6.0, short(value));
        let _ = write!(
            svg,
            "<path d='M{LEFT} {y:.1}H{WIDTH}'/><text x={x} y={:.1} class=y>{label}</text>",
            y + 4.0
        );
    }
    let pitch = (WIDTH - LEFT) / bars.len().max(MOST_LABELS) as f64;
    for (place, bar) in bars.iter().enumerate() {
        let (x, mut stacked) = (LEFT + pitch * place as f64, 0.0);
        let _ = write!(svg, "<g><title>{}</title>", bar.title);
        for (part, value) in bar.parts.iter().enumerate() {
            let (bottom, top) = (y_of(stacked), y_of(stacked + value));
            let (x, width, height) = (x + 0.12 * pitch, 0.76 * pitch, bottom - top);
            let _ = write!(
                svg,
                "<rect x={x:.1} y={top:.1} width={width:.1} height={height:.1} class='part{part}'/>"
            );
            stacked += value;
        }
        svg += "</g>";
        if place % bars.len().div_ceil(MOST_LABELS) == 0 {
            let _ =
                write!(svg, "<text x={:.1} y={}>{}</text>", x + pitch / 2.0, TOP + HEIGHT + 16.0, bar.label);
        }
    }
    let entry = |(part, name)| format!("<li><i class=part{part}></i>{name}");
    let legend: String = legend.iter().enumerate().map(entry).collect();
    format!(
        "<section><h2>{title}</h2><svg role=img aria-label='{title}. The figures are in the table of nights.' \
         viewBox='0 0 {} {}'>{svg}</svg><ul class=legend>{legend}</ul></section>",
        WIDTH + 14.0,
        TOP + HEIGHT + BELOW
    )
}

/// The least of 1, 2 or 5 times a power of ten that is at least `step`, and at least a tenth.
fn round_step(step: f64) -> f64 {
    let step = step.max(0.1);
    let power = 10f64.powf(step.log10().floor());
    [1.0, 2.0, 5.0].map(|it| it * power).into_iter().find(|&it| it >= step).unwrap_or(10.0 * power)
}

fn short(value: f64) -> String {
    let units = [(1e9, "bn"), (1e6, "m"), (1e3, "k")];
    let (unit, name) = units.into_iter().find(|&(unit, _)| value >= unit).unwrap_or((1.0, ""));
    format!("{}{name}", (10.0 * value / unit).round() / 10.0)
}

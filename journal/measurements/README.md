# Measurements

Each page's figures are those of the commit that it measured. [Performance](../../docs/performance.md) and [quality](../../docs/quality.md) have today's. A trial of one design is filed under [its decision](../README.md#decisions).

## Whole nights

- [The baseline, and what was gained on it](baseline.md)
- [Measurements, commit by commit](measurements.md)
- [The first runs at full scale](full-scale.md)
- [A first full-size night on workers](a-first-night-on-workers.md)
- [The nights of d13684a](nights-of-d13684a.md)
- [Ten times larger](ten-times-larger.md)
- [What the fixes cost](cost-of-fixes.md)
- [What the fixes since aeb6ae80 cost](what-the-fixes-cost.md)
- [Figures that the manual once had](figures-from-the-manual.md)
- [A full-size night of 1d011711](a-night-of-1d011711.md)
- [Full-size nights after the mirrored splitting](nights-on-the-mirrored-splitting.md)
- [Padded nights, a month end and a country](the-last-nights.md)
- [Old against new, at 2,000 and 40,000 firms](old-against-new.md)
- [A pilot between cities in 13 minutes](a-pilot-in-13-minutes.md)
- [Where a full-size night's time goes](where-the-time-goes.md)
- [Nights on the final circuit](nights-on-the-final-circuit.md)
- [The forecast against real nights](the-forecast-against-real-nights.md)
- [A full-size night and a month end of 0.3.0](a-night-of-0.3.0.md)
- [Two nights on eight connections](nights-on-eight-connections.md)

## The engine

- [The CPU that a server spends on a run](engine-speed.md)
- [A member's processor time](a-members-processor-time.md)
- [The pages of idle workers](the-pages-of-idle-workers.md)
- [Why the links were idle](idle-links.md)
- [The floor of a night, and what keeps us from it](the-floor-of-a-night.md)

## Saves, quality and the build

- [Saves at full rate](saves-at-full-rate.md)
- [How much the solver of `f74d5809` cleared](quality-before-the-interior-point-solver.md)
- [The time that a first build takes](build-time.md)

Code and data: [`a-night-of-0.3.0/`](a-night-of-0.3.0/), [`a-stack-of-freed-blocks.patch`](a-stack-of-freed-blocks.patch), [`blending-by-gfni.patch`](blending-by-gfni.patch), [`columns-in-place.patch`](columns-in-place.patch), [`moves-by-avx512.patch`](moves-by-avx512.patch), [`nights-of-d13684a.svg`](nights-of-d13684a.svg), [`where-the-time-goes/`](where-the-time-goes/).

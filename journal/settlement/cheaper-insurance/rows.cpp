// Counts the splitting's rows in each round, in the clear and in a table that is never cut.
// rows SHAPE FIRMS ARCS SIZE_BITS [SEED] ; the variable WEAVE lists the woven bits of each round.
#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <random>
#include <string>
#include <vector>
using namespace std;
struct Arc { uint32_t from, to; int64_t size; };
struct Row { uint64_t key; uint32_t owner, other; int64_t size; };  // size > 0 enters the owner
mt19937_64 rng;
double uni() { return (rng() >> 11) * 0x1p-53; }
int main(int argc, char** argv) {
  string shape = argv[1];
  uint32_t n = atoi(argv[2]); size_t m = atol(argv[3]); int bits = atoi(argv[4]);
  rng.seed(argc > 5 ? atoi(argv[5]) : 1);
  string weave = getenv("WEAVE") ? getenv("WEAVE") : "0";
  size_t block = getenv("BLOCK") ? atol(getenv("BLOCK")) : 512;
  auto size = [&] { return bits == 0 ? 1 : (int64_t)exp2(39 - bits * uni()); };
  vector<Arc> arcs;
  auto circle = [&](auto firm, int len) {
    int64_t s = size(); vector<uint32_t> c(len); for (auto& f : c) f = firm();
    for (int i = 0; i < len; i++) arcs.push_back({c[i], c[(i + 1) % len], s});
  };
  if (shape == "circles") while (arcs.size() < m) circle([&] { return rng() % n; }, 5);
  else if (shape == "long") while (arcs.size() < m) circle([&] { return rng() % n; }, min<size_t>(1000, n));
  else if (shape == "hubs") while (arcs.size() < m) circle([&] { return uint32_t(n * pow(uni(), 3)); }, 5);
  else if (shape == "loose") while (arcs.size() < m) arcs.push_back({uint32_t(rng() % n), uint32_t(rng() % n), size()});
  else if (shape == "regular") while (arcs.size() + n <= m) {
    vector<uint32_t> p(n); iota(p.begin(), p.end(), 0); shuffle(p.begin(), p.end(), rng); int64_t s = size();
    for (uint32_t i = 0; i < n; i++) arcs.push_back({i, p[i], s});
  } else if (shape[0] == 'd') {  // a torus of so many dimensions; each firm owes m / n others, each along its own step
    int d = atoi(shape.c_str() + 1), side = lround(floor(pow(n + .5, 1. / d))); n = lround(pow(side, d));
    int reach = 1; while (pow(2 * reach + 1, d) < 3. * m / n) reach++;
    for (size_t k = 0; k < m / n; k++) {
      vector<int> step(d); for (auto& s : step) s = rng() % (2 * reach + 1) - reach + side; int64_t s = size();
      for (uint32_t f = 0; f < n; f++) {
        uint32_t to = 0, rest = f, unit = 1;
        for (int i = 0; i < d; i++, rest /= side, unit *= side) to += (rest % side + step[i]) % side * unit;
        arcs.push_back({f, to, s});
      }
    }
  } else if (shape[0] == 'b') {  // a circle of layers, each of so many firms
    uint32_t w = atoi(shape.c_str() + 1), layers = n / w; n = layers * w; vector<uint32_t> p(w); iota(p.begin(), p.end(), 0);
    for (size_t k = 0; k < m / n; k++) { int64_t s = size();
      for (uint32_t l = 0; l < layers; l++) { shuffle(p.begin(), p.end(), rng);
        for (uint32_t i = 0; i < w; i++) arcs.push_back({l * w + i, (l + 1) % layers * w + p[i], s}); } }
  } else if (shape[0] == 'k') {  // so many classes, of which the higher ranked have the smaller debts
    int k = atoi(shape.c_str() + 1);
    while (arcs.size() < m) { int c = rng() % k; size_t at = arcs.size();
      circle([&] { return uint32_t(rng() % (uint64_t(n) * (c + 1) / k)); }, 1000);
      for (; at < arcs.size(); at++) arcs[at].size = max<int64_t>(1, arcs[at].size >> 3 * c); }
  }
  vector<uint32_t> rank(n); iota(rank.begin(), rank.end(), 1);
  if (shape[0] != 'k') shuffle(rank.begin(), rank.end(), rng);
  vector<int64_t> surplus(n + 1); vector<Row> rows;
  auto put = [&](vector<Row>& to, uint32_t u, uint32_t v, int64_t s) {
    if (u != v && s) to.push_back(u < v ? Row{0, u, v, -s} : Row{0, v, u, s}); };
  for (auto a : arcs) { put(rows, rank[a.from], rank[a.to], a.size); surplus[rank[a.from]] += a.size; surplus[rank[a.to]] -= a.size; }
  for (uint32_t f = 1; f <= n; f++) put(rows, n + 1, f, surplus[f]);
  double all = m + n, sum = 0;
  printf("%-8s %2d:", shape.c_str(), bits);
  int round = 0;
  for (; !rows.empty() && round < 60; round++) {
    if (getenv("RAW")) printf(" %zu", rows.size()); else if (round < 26) printf(" %3.0f", 1000 * rows.size() / all);
    sum += rows.size() / all;
    int w = weave[min<size_t>(round, weave.size() - 1)] - '0';
    for (auto& r : rows) r.key = uint64_t(~r.owner) << 32 | uint64_t(r.other & ((1 << w) - 1)) << 22 | r.other << 1 | (r.size < 0);
    sort(rows.begin(), rows.end(), [](auto& a, auto& b) { return a.key < b.key; });
    vector<Row> next; vector<pair<uint32_t, int64_t>> line[2];
    for (size_t i = 0; i < rows.size();) {
      size_t end = min(rows.size(), (i / block + 1) * block); uint32_t owner = rows[i].owner; int64_t total = 0;
      line[0].clear(); line[1].clear();
      while (i < end && rows[i].owner == owner) {
        uint32_t other = rows[i].other; int64_t s = 0;
        for (; i < end && rows[i].owner == owner && rows[i].other == other; i++) s += rows[i].size;
        if (s) line[s < 0].push_back({other, llabs(s)});
        total += s;
      }
      int shorter = total >= 0; reverse(line[shorter].begin(), line[shorter].end());
      size_t j = 0;
      for (auto [other, s] : line[!shorter]) while (s) {
        uint32_t far = owner; int64_t piece = s;
        if (j < line[shorter].size()) { far = line[shorter][j].first; piece = min(s, line[shorter][j].second); if (!(line[shorter][j].second -= piece)) j++; }
        s -= piece; shorter ? put(next, other, far, piece) : put(next, far, other, piece);
      }
    }
    rows.swap(next);
  }
  printf("  sum %.2f, %d rounds\n", sum, round);
}

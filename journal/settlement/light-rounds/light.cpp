// The splitting in the clear, with light rounds: the rows of each round, and the accounts that a cent of imbalance drops.
// light SHAPE FIRMS ARCS SIZE_BITS [SEED]. Variables: LIGHT rounds; the round in which the OUTSIDE joins; TOP bits of the rough
// order; blocks of 4,096 FROM one round TO another; one in EVERY so many arcs is a little short; ranks BLIND to the books.
#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <random>
#include <string>
#include <tuple>
#include <vector>
using namespace std;
struct Arc { uint32_t from, to; int64_t size; };
struct Row { uint64_t key; uint32_t owner, other; int64_t size; float len; };  // size > 0 enters the owner
mt19937_64 rng;
double uni() { return (rng() >> 11) * 0x1p-53; }
int main(int argc, char** argv) {
  string shape = argv[1];
  uint32_t n = atoi(argv[2]); size_t m = atol(argv[3]); int bits = atoi(argv[4]);
  rng.seed(argc > 5 ? atoi(argv[5]) : 1);
  auto env = [](const char* name, long usual) { return getenv(name) ? atol(getenv(name)) : usual; };
  int light = env("LIGHT", 0), top = env("TOP", 0), from = env("FROM", 99), to = env("TO", 99), every = env("EVERY", 300), first = env("FIRST", 0);
  auto size = [&] { return bits == 0 ? 1 : (int64_t)exp2(39 - bits * uni()); };
  vector<Arc> arcs;
  auto circle = [&](auto firm, int len) {
    int64_t s = size(); vector<uint32_t> c(len); for (auto& f : c) f = firm();
    for (int i = 0; i < len; i++) arcs.push_back({c[i], c[(i + 1) % len], s});
  };
  if (shape == "circles") while (arcs.size() < m) circle([&] { return rng() % n; }, 5);
  else if (shape == "long") while (arcs.size() < m) circle([&] { return rng() % n; }, min<size_t>(1000, n));
  else if (shape == "hubs") while (arcs.size() < m) circle([&] { return uint32_t(n * pow(uni(), 3)); }, 5);
  else if (shape == "market") while (arcs.size() < m) circle([&] { return uint32_t(n * pow(uni(), 2)); }, rng() % 2 ? 2 : 6);
  else if (shape[0] == 'o') {  // so many firms only pay, and as few others as hold the arcs are only paid
    uint32_t payers = atoi(shape.c_str() + 1), paid = m / payers;
    for (uint32_t u = 0; u < payers; u++) for (uint32_t v = 0; v < paid; v++) arcs.push_back({u, payers + v, size()});
  } else if (shape == "halves") while (arcs.size() < m) arcs.push_back({uint32_t(rng() % (n / 2)), uint32_t(n / 2 + rng() % (n / 2)), size()});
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
  sort(arcs.begin(), arcs.end(), [](auto& a, auto& b) { return tie(a.from, a.to) < tie(b.from, b.to); });
  { vector<Arc> u; for (auto a : arcs) if (!u.empty() && u.back().from == a.from && u.back().to == a.to) u.back().size += a.size; else u.push_back(a); arcs = u; }
  vector<uint32_t> rank(n), by(n), book(n); iota(by.begin(), by.end(), 0); shuffle(by.begin(), by.end(), rng);
  for (auto a : arcs) book[a.from]++, book[a.to]++;
  auto cls = [&, blind = env("BLIND", 0)](uint32_t f) { return blind ? 0 : int(6 * log2(max<double>(book[f], 3. * arcs.size() / n))); };
  stable_sort(by.begin(), by.end(), [&](auto a, auto b) { return cls(a) < cls(b); });
  for (uint32_t i = 0; i < n; i++) rank[shape[0] == 'k' ? i : by[i]] = i + 1;
  vector<int64_t> surplus(n + 1); vector<Row> rows;
  double imbalance = 0, lost = 0;
  for (auto& a : arcs) if (rng() % every == 0) a.size -= every < 9 ? 1 : max<int64_t>(1, min<int64_t>(a.size / 2, 100));
  auto put = [&](vector<Row>& to, uint32_t u, uint32_t v, int64_t s, float len) {
    if (u != v && s) to.push_back(u < v ? Row{0, u, v, -s, len} : Row{0, v, u, s, len}); };
  for (auto a : arcs) { put(rows, rank[a.from], rank[a.to], a.size, 1); surplus[rank[a.from]] += a.size; surplus[rank[a.to]] -= a.size; }
  int B = 32 - __builtin_clz(n + 1); uint32_t M = (1 << B) - 1;
  double all = m + n, sum = 0;
  printf("%-7s %2d L%d t%-2d w%-2d o%ld%s:", shape.c_str(), bits, light, top, from, env("OUTSIDE", light), env("LOWEST", 0) ? "l" : " ");
  // The distance from the highest rank, in floating point with so many bits after the first.
  auto roughly = [&, lowest = env("LOWEST", 0)](uint32_t other) { uint32_t d = n + 1 - other; if (lowest && !d) return 0u; int cut = max(0, 31 - __builtin_clz(d | 1) - top); return M - (d >> cut << cut); };
  int round = 0;
  struct L { uint32_t other; int64_t s; float len; };
  for (; !rows.empty() && round < 60; round++) {
    bool is_light = round < light && round >= first;
    if (round == env("OUTSIDE", light)) for (uint32_t f = 1; f <= n; f++) put(rows, n + 1, f, surplus[f], 0), imbalance += max<int64_t>(0, surplus[f]);
    if (round < 22) printf(" %3.0f", 1000 * rows.size() / all);
    sum += rows.size() / all;
    size_t block = round >= from && round < to ? 4096 : 512;
    for (auto& r : rows) r.key = uint64_t(~r.owner) << 32 | (is_light ? roughly(r.other) : r.other << 1 | (r.size < 0));
    stable_sort(rows.begin(), rows.end(), [](auto& a, auto& b) { return a.key < b.key; });
    vector<Row> next; vector<L> line[2];
    for (size_t i = 0; i < rows.size();) {
      size_t end = min(rows.size(), (i / block + 1) * block); uint32_t owner = rows[i].owner; int64_t total = 0;
      line[0].clear(); line[1].clear();
      while (i < end && rows[i].owner == owner) {
        uint32_t other = rows[i].other; int64_t s = 0; double vol[2] = {0, 0}, len[2] = {0, 0};
        do { s += rows[i].size; int d = rows[i].size < 0; vol[d] += llabs(rows[i].size); len[d] += llabs(rows[i].size) * (double)rows[i].len; i++; }
        while (!is_light && i < end && rows[i].owner == owner && rows[i].other == other);
        int d = s < 0; if (s) line[d].push_back({other, llabs(s), float(len[d] / vol[d])});
        if (other == n + 1 && vol[!d] > 0) lost += len[!d] + vol[!d] * len[d] / vol[d];
        total += s;
      }
      int shorter = total >= 0; reverse(line[shorter].begin(), line[shorter].end());
      size_t j = 0;
      for (auto [other, s, len] : line[!shorter]) while (s) {
        uint32_t far = owner; int64_t piece = s; float l = len;
        if (j < line[shorter].size()) { auto& o = line[shorter][j]; far = o.other; l += o.len; piece = min(s, o.s); if (!(o.s -= piece)) j++; }
        s -= piece; shorter ? put(next, other, far, piece, l) : put(next, far, other, piece, l);
      }
    }
    rows.swap(next);
  }
  printf("  sum %.2f, %d rounds, path %.0f\n", sum, round, lost / imbalance);
}

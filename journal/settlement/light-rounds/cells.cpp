// Pairing within cells of firms. cells SHAPE FIRMS ARCS SIZE_BITS [SEED]
// WEAVE has the bits of a cell's number for each round. With SEP, each cell has lines of its own.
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
struct Row { uint64_t key; uint32_t owner, other; int64_t size; float len; };  // size > 0 enters the owner
mt19937_64 rng; bool getenv_far = getenv("FAR");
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
  double total = 0, imbalance = 0, lost = 0;
  // A little of some arcs is missing.
  for (auto& a : arcs) if (rng() % 3000 == 0) a.size -= max<int64_t>(1, a.size / 100);
  auto put = [&](vector<Row>& to, uint32_t u, uint32_t v, int64_t s, float len) {
    if (u != v && s) to.push_back(u < v ? Row{0, u, v, -s, len} : Row{0, v, u, s, len}); };
  for (auto a : arcs) { put(rows, rank[a.from], rank[a.to], a.size, 1); surplus[rank[a.from]] += a.size; surplus[rank[a.to]] -= a.size; total += a.size; }
  for (uint32_t f = 1; f <= n; f++) put(rows, n + 1, f, surplus[f], 0), imbalance += max<int64_t>(0, surplus[f]);
  int B = 32 - __builtin_clz(n + 1);
  auto rev = [&](uint32_t x) { uint32_t r = 0; for (int i = 0; i < B; i++) r |= (x >> i & 1) << (B - 1 - i); return r; };
  vector<uint32_t> X(n + 2); for (uint32_t f = 0; f <= n + 1; f++) X[f] = rev(f);
  uint32_t M = (1 << B) - 1;
  double all = m + n, sum = 0;
  printf("%-8s %2d %s:", shape.c_str(), bits, weave.c_str());
  int round = 0;
  struct L { uint32_t other; int64_t s; float len; };
  for (; !rows.empty() && round < 60; round++) {
    if (round < 26) printf(" %3.0f", 1000 * rows.size() / all);
    sum += rows.size() / all;
    char w = weave[min<size_t>(round, weave.size() - 1)];
    bool mirror = true; int cb = w <= '9' ? w - '0' : w - 'a' + 10; uint32_t cm = (1 << cb) - 1; w = 0; bool sep = getenv("SEP");
    auto cell = [&](uint32_t o, uint32_t owner) { uint32_t d = (o ^ owner) & cm; return getenv_far && d ? 1 + (((d & -d) * 3 | (d & -d) * 4 | d & -d * 0) & d) : X[d] >> (B - cb); };
    for (auto& r : rows) { uint32_t k = r.other;
      if (w == 'x') k = M - (X[r.other] ^ X[r.owner]);
      if (w == 'X') k = X[r.other] ^ X[r.owner];
      if (w == 'c' || w == 'M') k = X[r.other];
      if (w == 'd') k = M - r.other;
      if (w == 'r') k = (X[r.other] - X[r.owner]) & M;
      if (w == 'h') k = (X[r.other] - X[r.owner] + M / 2) & M;
      r.key = uint64_t(M - r.owner) << 42 | uint64_t(cell(r.other, r.owner)) << 21 | k << 1 | (r.size < 0); }
    sort(rows.begin(), rows.end(), [](auto& a, auto& b) { return a.key < b.key; });
    vector<Row> next; vector<L> line[2];
    for (size_t i = 0; i < rows.size();) {
      size_t end = min(rows.size(), (i / block + 1) * block); uint32_t owner = rows[i].owner; int64_t total = 0;
      line[0].clear(); line[1].clear();
      uint32_t c0 = cell(rows[i].other, owner);
      while (i < end && rows[i].owner == owner && (!sep || cell(rows[i].other, owner) == c0)) {
        uint32_t other = rows[i].other; int64_t s = 0; double vol[2] = {0, 0}, len[2] = {0, 0};
        for (; i < end && rows[i].owner == owner && rows[i].other == other; i++) { s += rows[i].size; int d = rows[i].size < 0; vol[d] += llabs(rows[i].size); len[d] += llabs(rows[i].size) * (double)rows[i].len; }
        int d = s < 0; if (s) line[d].push_back({other, llabs(s), float(len[d] / vol[d])});
        if (other == n + 1 && vol[!d] > 0) lost += len[!d] + vol[!d] * len[d] / vol[d];
        total += s;
      }
      int shorter = total >= 0; for (auto a = line[shorter].begin(), e = line[shorter].end(); a != e;) { auto b = a; while (b != e && cell(b->other, owner) == cell(a->other, owner)) b++; reverse(a, b); a = b; }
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

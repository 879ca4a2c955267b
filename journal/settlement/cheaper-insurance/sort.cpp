// Counts the comparisons of the sample sort. sort ROWS LEVELS
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <random>
#include <vector>
using namespace std;
struct B { size_t at, len, sorted; };
double P(const char* n, double d) { return getenv(n) ? atof(getenv(n)) : d; }
int main(int, char** v) {
  size_t n = atol(v[1]); vector<uint32_t> key(n); mt19937 rng(1);
  double e = P("E", 2), mode = P("MODE", 0), c = P("C", 1), last = P("LAST", 4), share = P("SHARE", 8), most = P("MOST", 256), bias = P("BIAS", 0);
  for (char** lv = v + 2; *lv; lv++) {
  iota(key.begin(), key.end(), 0); shuffle(key.begin(), key.end(), rng);
  vector<B> bs{{0, n, 0}}; double total = 0, top = 0;
  for (int left = atoi(*lv); left; left--) {
    double s1 = 0, s2 = 0; for (auto b : bs) s1 += b.len, s2 += double(b.len) * b.len;
    double avg = s2 / s1, aim = avg / pow(max(avg / last, 1.), 1. / left), here = 0;
    vector<B> next;
    for (auto b : bs) {
      size_t len = b.len, pivots = 0, sample = len;
      if (left > 1) {
        double f = len / aim, so = b.sorted;
        if (mode >= 1) f = pow(max(exp2(floor(2 * log2(len)) / 2) / last, 1.), 1. / left) * (1 - 0) + f * 0;
        double stride = (so + 2) / f - 1;
        double p = stride >= 1 ? (so + 1) / stride - 1 : 2 * f - 2;
        pivots = clamp<long>(lround(p - bias), 1, len);
        sample = min<size_t>(sqrt(2 * len * pivots / share), most);
        if (mode >= 2) sample = min<size_t>(cbrt(c * len * pow(pivots, e)), most);
        if (mode >= 3 && b.sorted / (pivots + 1) * 4 >= sample) sample = 0;
        sample = min(len, max({sample, pivots, b.sorted}));
      }
      for (size_t i = b.sorted; i < sample; i++) here += i;
      here += pivots * (len - sample);
      if (!pivots) continue;
      size_t among = max(pivots, b.sorted); uint32_t* k = &key[b.at]; vector<uint32_t> pv;
      for (size_t i = 1; i <= pivots; i++) pv.push_back(k[i * (among + 1) / (pivots + 1) - 1]);
      sort(pv.begin(), pv.end()); sort(k, k + sample);
      vector<vector<uint32_t>> part(2 * pivots + 1); vector<size_t> so(2 * pivots + 1);
      for (size_t i = 0; i < len; i++) { size_t j = lower_bound(pv.begin(), pv.end(), k[i]) - pv.begin(); j = 2 * j + (j < pivots && pv[j] == k[i]); part[j].push_back(k[i]); so[j] += i < sample; }
      size_t at = b.at;
      for (size_t j = 0; j < part.size(); j++) { copy(part[j].begin(), part[j].end(), &key[at]); if (part[j].size() > max<size_t>(so[j], 1)) next.push_back({at, part[j].size(), so[j]}); at += part[j].size(); }
    }
    if (getenv("V")) printf("%.2f ", here / n);
    total += here; bs.swap(next);
  }
  printf("L%s %.2f  ", *lv, total / n); }
  puts("");
}

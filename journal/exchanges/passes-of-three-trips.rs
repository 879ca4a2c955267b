// Paths and heirs for three trips both ways. Heir 5 is the whole last trio.
fn bits(m: u8) -> Vec<usize> {
    (0..5).filter(|i| m >> i & 1 == 1).collect()
}
type R = ((u32, u32, u32), [usize; 9], usize, [u32; 5], [u32; 5]);
fn go(
    p: &[u8; 10],
    h: usize,
    t: [u32; 5],
    heirs: &mut [usize; 9],
    msgs: &mut Vec<(u32, usize, usize)>,
    res: &mut Option<R>,
) {
    if h == 9 {
        for k in bits(p[9]) {
            let last = |m: usize| {
                msgs.iter()
                    .filter(|x| x.2 == m && !(heirs[8] == 5 && x.0 == 2))
                    .map(|x| x.0 + 1)
                    .max()
                    .unwrap_or(0)
            };
            if last(k) > 2 || bits(p[9]).iter().any(|&o| o != k && last(o) > 1) {
                continue;
            }
            let hand = &msgs[..if heirs[8] == 5 { 8 } else { 9 }];
            if hand.iter().enumerate().any(|(i, x)| hand[..i].iter().any(|y| (x.1, x.2) == (y.1, y.2))) {
                continue;
            }
            let mut all = msgs.clone();
            for o in bits(p[9]) {
                if o != k {
                    all.push((1, o, k));
                    all.push((2, k, o));
                }
            }
            let (mut r, mut s, mut link, mut load) = ([0u32; 5], [0u32; 5], [[0u32; 5]; 5], [[0u32; 10]; 3]);
            for &(round, a, b) in &all {
                s[a] += 1;
                r[b] += 1;
                link[a][b] += 1;
                load[round as usize][a] += 1;
                load[round as usize][5 + b] += 1;
            }
            if *link.iter().flatten().max().unwrap() > 2 {
                continue;
            }
            let sc = (
                *r.iter().chain(&s).max().unwrap(),
                load.iter().map(|l| *l.iter().max().unwrap()).sum(),
                r.iter().chain(&s).map(|x| x * x).sum(),
            );
            if res.as_ref().map_or(true, |b| sc < b.0) {
                *res = Some((sc, *heirs, k, r, s))
            }
        }
        return;
    }
    let l = bits(p[h] & !p[h + 1])[0];
    if t[l] > 2 {
        return;
    }
    if h == 8 && t[l] == 2 {
        heirs[8] = 5;
        let n = msgs.len();
        for w in bits(p[9]) {
            msgs.push((2, l, w))
        }
        go(p, 9, t, heirs, msgs, res);
        msgs.truncate(n);
    }
    if t[l] > 1 {
        return;
    }
    for w in bits(p[h + 1]) {
        let mut u = t;
        u[l] = 0;
        u[w] = u[w].max(t[l] + 1);
        heirs[h] = w;
        msgs.push((t[l], l, w));
        go(p, h + 1, u, heirs, msgs, res);
        msgs.pop();
    }
}
fn best(p: &[u8; 10]) -> Option<R> {
    let mut r = None;
    go(p, 0, [0; 5], &mut [0; 9], &mut vec![], &mut r);
    r
}
fn main() {
    let trios: Vec<u8> = (0..32u8).filter(|m| m.count_ones() == 3).collect();
    let mut paths = vec![vec![0b00111u8, 0b01110]];
    for _ in 2..10 {
        paths = paths
            .into_iter()
            .flat_map(|p| {
                trios
                    .iter()
                    .filter(|t| !p.contains(t) && (*t & p[p.len() - 1]).count_ones() == 2)
                    .map(|&t| {
                        let mut q = p.clone();
                        q.push(t);
                        q
                    })
                    .collect::<Vec<_>>()
            })
            .collect();
    }
    let old = [
        [0, 1, 2],
        [4, 1, 2],
        [4, 3, 2],
        [4, 3, 1],
        [2, 3, 1],
        [0, 3, 1],
        [0, 3, 4],
        [0, 1, 4],
        [0, 2, 4],
        [0, 2, 3],
    ]
    .map(|t: [u8; 3]| t.iter().map(|i| 1u8 << i).sum::<u8>());
    let mut r = old;
    r.reverse();
    println!("old {:?} {:?}", best(&old), best(&r));
    let mut all = vec![];
    for p in &paths {
        let p: [u8; 10] = p.clone().try_into().unwrap();
        let mut r = p;
        r.reverse();
        if let Some(f) = best(&p) {
            if let Some(b) = best(&r) {
                all.push(((f.0.0 + b.0.0, f.0.1 + b.0.1, f.0.2 + b.0.2), p, f, b));
            }
        }
    }
    all.sort();
    println!("{} work", all.len());
    for (s, p, f, b) in all.iter().take(8) {
        println!("{s:?} {:?}\n  {f:?}\n  {b:?}", p.map(bits));
    }
}

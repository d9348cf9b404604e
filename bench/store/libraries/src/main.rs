//! Puts one store's traffic through each storage library: `cand LIBRARY RECORD_BYTES DIR [reopen]`.
//! Runs of 1 to 64 blocks are written in batches, evicted mostly oldest first, and read meanwhile.
use redb::{ReadableDatabase, ReadableTable};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{collections::VecDeque, os::unix::fs::MetadataExt, path::Path, sync::Mutex, time::*};
type Put<'a> = (u64, &'a [u8], &'a [u8]);
trait Db: Sync {
    fn commit(&self, gone: &[u64], new: &[Put]);
    fn get(&self, id: u64) -> usize;
    fn heads(&self) -> usize;
}
struct Sql(Mutex<rusqlite::Connection>, Mutex<rusqlite::Connection>);
impl Db for Sql {
    fn commit(&self, gone: &[u64], new: &[Put]) {
        let mut c = self.0.lock().unwrap();
        let t = c.transaction().unwrap();
        for q in ["delete from h where id=?", "delete from r where id=?"] {
            let mut s = t.prepare_cached(q).unwrap();
            for id in gone {
                s.execute([*id as i64]).unwrap();
            }
        }
        for (id, h, r) in new {
            t.prepare_cached("insert into h values(?,?)")
                .unwrap()
                .execute((*id as i64, h))
                .unwrap();
            t.prepare_cached("insert into r values(?,?)")
                .unwrap()
                .execute((*id as i64, r))
                .unwrap();
        }
        t.commit().unwrap()
    }
    fn get(&self, id: u64) -> usize {
        self.1
            .lock()
            .unwrap()
            .prepare_cached("select v from r where id=?")
            .unwrap()
            .query_row([id as i64], |r| r.get::<_, Vec<u8>>(0))
            .map_or(0, |v| v.len())
    }
    fn heads(&self) -> usize {
        self.1
            .lock()
            .unwrap()
            .prepare("select v from h")
            .unwrap()
            .query_map([], |r| r.get::<_, Vec<u8>>(0))
            .unwrap()
            .count()
    }
}
const H: redb::TableDefinition<u64, &[u8]> = redb::TableDefinition::new("h");
const R: redb::TableDefinition<u64, &[u8]> = redb::TableDefinition::new("r");
struct Red(redb::Database, AtomicU64);
impl Db for Red {
    fn commit(&self, gone: &[u64], new: &[Put]) {
        let mut t = self.0.begin_write().unwrap();
        if self.1.fetch_add(1, Relaxed) % 8 == 0 {
            t.set_quick_repair(true)
        } else {
            t.set_durability(redb::Durability::None).unwrap()
        }
        {
            let (mut h, mut r) = (t.open_table(H).unwrap(), t.open_table(R).unwrap());
            for id in gone {
                h.remove(id).unwrap();
                r.remove(id).unwrap();
            }
            for (id, a, b) in new {
                h.insert(id, a).unwrap();
                r.insert(id, b).unwrap();
            }
        }
        t.commit().unwrap()
    }
    fn get(&self, id: u64) -> usize {
        self.0
            .begin_read()
            .unwrap()
            .open_table(R)
            .unwrap()
            .get(id)
            .unwrap()
            .map_or(0, |v| v.value().to_vec().len())
    }
    fn heads(&self) -> usize {
        self.0.begin_read().unwrap().open_table(H).unwrap().iter().unwrap().count()
    }
}
struct Fj(fjall::Database, fjall::Keyspace, fjall::Keyspace);
impl Db for Fj {
    fn commit(&self, gone: &[u64], new: &[Put]) {
        let mut b = self.0.batch();
        for id in gone {
            b.remove(&self.1, id.to_be_bytes());
            b.remove(&self.2, id.to_be_bytes());
        }
        for (id, h, r) in new {
            b.insert(&self.1, id.to_be_bytes(), *h);
            b.insert(&self.2, id.to_be_bytes(), *r);
        }
        b.commit().unwrap()
    }
    fn get(&self, id: u64) -> usize {
        self.2.get(id.to_be_bytes()).unwrap().map_or(0, |v| v.len())
    }
    fn heads(&self) -> usize {
        self.1.iter().count()
    }
}
fn open(name: &str, dir: &Path) -> Box<dyn Db> {
    if let Some(page) = name.strip_prefix("sqlite") {
        let c = || rusqlite::Connection::open(dir.join("db")).unwrap();
        let w = c();
        w.execute_batch(&format!("pragma page_size={page}; pragma journal_mode=wal; pragma synchronous=off; pragma cache_size=-16000; create table if not exists h(id integer primary key, v); create table if not exists r(id integer primary key, v);")).unwrap();
        return Box::new(Sql(w.into(), c().into()));
    }
    if name == "redb" {
        return Box::new(Red(
            redb::Database::builder().set_cache_size(32 << 20).create(dir.join("db")).unwrap(),
            0.into(),
        ));
    }
    let db = fjall::Database::builder(dir)
        .journal_compression(fjall::CompressionType::None)
        .max_journaling_size(64 << 20)
        .open()
        .unwrap();
    let blobs = (name == "fjall-blobs")
        .then(|| fjall::KvSeparationOptions::default().compression(fjall::CompressionType::None));
    let h = db.keyspace("h", Default::default).unwrap();
    let r = db
        .keyspace("r", || fjall::KeyspaceCreateOptions::default().with_kv_separation(blobs))
        .unwrap();
    Box::new(Fj(db, h, r))
}
fn du(p: &Path) -> u64 {
    std::fs::read_dir(p).map_or(0, |d| {
        d.flatten()
            .map(|e| {
                e.metadata()
                    .map_or(0, |m| if m.is_dir() { du(&e.path()) } else { m.blocks() * 512 })
            })
            .sum()
    })
}
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let (size, dir): (usize, _) = (a[2].parse().unwrap(), Path::new(&a[3]));
    std::fs::create_dir_all(dir).unwrap();
    let t = Instant::now();
    let db = open(&a[1], dir);
    if a.len() > 4 {
        println!("reopen {} runs {:?}", db.heads(), t.elapsed());
        std::process::exit(0)
    }
    let capacity = (300 << 20) / size;
    let mut noise = vec![0; 1 << 26];
    fastrand::fill(&mut noise);
    let (next, done) = (AtomicU64::new(0), AtomicBool::new(false));
    std::thread::scope(|s| {
        let reader = s.spawn(|| {
            let mut l = vec![];
            while !done.load(Relaxed) {
                std::thread::sleep(Duration::from_micros(500));
                let n = next.load(Relaxed);
                if n > 0 {
                    let t = Instant::now();
                    if db.get(n - 1 - fastrand::u64(..n.min(capacity as u64 / 40))) > 0 {
                        l.push(t.elapsed())
                    }
                }
            }
            l.sort();
            l
        });
        let (mut live, mut held, mut total, mut peak, mut id) = (VecDeque::new(), 0, 0, 0, 0);
        while total < 6 * capacity {
            let (mut new, mut gone) = (vec![], vec![]);
            for _ in 0..500 {
                let n = if fastrand::u8(..5) == 0 { 64 } else { fastrand::usize(1..38) };
                let at = fastrand::usize(..1 << 25);
                new.push((id, &noise[at..at + 60 + 4 * n], &noise[at + 999..at + 999 + n * size]));
                live.push_back((id, n));
                id += 1;
                held += n;
                total += n;
            }
            // Three runs in ten were used again, and go round once more.
            while held > capacity {
                let (id, n) = live.pop_front().unwrap();
                if fastrand::u8(..10) < 3 {
                    live.push_back((id, n))
                } else {
                    gone.push(id);
                    held -= n
                }
            }
            db.commit(&gone, &new);
            next.store(id, Relaxed);
            peak = peak.max(du(dir));
        }
        done.store(true, Relaxed);
        let l = reader.join().unwrap();
        let mut u: libc::rusage = unsafe { std::mem::zeroed() };
        unsafe { libc::getrusage(0, &mut u) };
        let cpu = (u.ru_utime.tv_sec + u.ru_stime.tv_sec) as f64
            + (u.ru_utime.tv_usec + u.ru_stime.tv_usec) as f64 / 1e6;
        print!(
            "{} {size}: {:.2} Mblocks/s, {:.2} cpu-us/block, peak disk {:.2}x, rss {} MB, read p50 {:?} p99 {:?}, ",
            a[1],
            total as f64 / t.elapsed().as_secs_f64() / 1e6,
            cpu * 1e6 / total as f64,
            peak as f64 / (capacity * size) as f64,
            u.ru_maxrss / 1024 - 64,
            l[l.len() / 2],
            l[l.len() * 99 / 100]
        );
        std::io::Write::flush(&mut std::io::stdout()).unwrap();
        unsafe { libc::raise(libc::SIGKILL) };
    });
}

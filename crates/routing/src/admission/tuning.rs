//! Admission's constants. Each group names the journal's record of how it was chosen.

use std::ops::Range;
use std::time::Duration;

// Links and seats: journal/link-grants.md and journal/seat-grants.md.

/// A worker grants its link to a long copy only while no more than this waits for it, in seconds.
pub const LINK_QUEUE_S: f32 = 0.4;
/// In an overload, no request waits longer than this for a grant, unless its tenant is under its share.
pub const LONGEST_HOLD: Duration = Duration::from_millis(750);
/// Answers that lose more of their time than this are late. One of 20 s then ends a second late.
pub const LATE_SLIP: f32 = 0.05;
/// With more than twice this, workers are late whatever the cause.
pub const MOST_EXCUSED_SLIP: f32 = 0.25;
/// The limit on seats changes this often.
pub const SEAT_ROUND: Duration = Duration::from_secs(1);
/// A late round cuts it by the slip, within these bounds. The lower counts once for each such round in a row.
pub const SEAT_CUTS: Range<f32> = 0.05..0.5;
/// It grows by this part in the first round that is on time, by twice that in the second, and so on.
pub const SEAT_GROWTH: f32 = 0.0075;
/// A slip that outlasts so many late rounds is not the answers' doing.
pub const VAIN_CUTS: u32 = 4;
/// So few answers take no host's CPU.
pub const FEWEST_SEATS: f32 = 32.0;

// What a request may wait for at a worker: journal/door.md and journal/admission.md.

/// A new request is sent to wait at a worker for this long, beyond the time of its own service. What
/// would wait longer stays at the door, so an overload leaves little at workers to drain.
pub const QUEUE_S: f32 = 0.7;
/// Being held would add so much to that by the request's deadline. It gains no faster, or a backlog
/// would reach the workers before an overload was known.
pub const GAIN: Duration = Duration::from_secs(5);
/// With no overload and so little time left, a request takes any wait that keeps its deadline.
pub const LAST_CALL: Duration = Duration::from_secs(6);
/// A worker's backlog of short jobs, or of long ones, is taken to drain with at least this share of its
/// compute. Short jobs give way to long ones in the end, or go elsewhere.
pub const LEAST_SPARE: [f32; 2] = [0.05, 0.25];
/// Short jobs are left so many times the workers that they keep busy.
pub const SHORT_HEADROOM: f32 = 1.5;
/// A worker hands a job back if it would wait this much longer than the router predicted.
pub const SURPRISE_S: f32 = 0.4;
/// A prompt that takes no longer than this to compute is due by its deadline with that included.
/// It is 45,000 tokens, at a measured pace that is a little below the nominal one.
pub const SMALL_PROMPT_S: f32 = 3.3;

// What tenants are charged: journal/admission.md, and journal/order.md for the haste.

/// A request's fixed messages load the network as much as so many tokens.
pub const FIXED_TOKENS: u32 = 512;
/// A line this long cannot run dry before new requests are ready to join it.
pub const AMPLE_LINE: usize = 64;
/// In an overload, no request is sent to wait at a bridge for this long.
pub const UNSEATED: Duration = Duration::from_secs(2);
/// An answer under way is charged as this share of a worker, which is about a seat's part of an engine.
pub const RENT: f32 = 1.0 / 64.0;
/// So many tokens are read from the store in the time that computing one takes.
pub const READS_A_TOKEN: f32 = 5.0;
/// A tenant that has nothing waiting is forgiven so many times as fast. That tells a quiet one from
/// any that is backlogged, however little each of those is served.
pub const IDLE_HASTE: f32 = 4.0;
/// A tenant with nothing open is forgotten after so long.
pub const HOLDINGS_MEMORY_S: f32 = 40.0;

// When a line is overloaded: journal/burst-or-overload.md and journal/finding-overloads.md.

/// The promises allow no shedding before an overload has lasted this long.
pub const LASTING: Duration = Duration::from_secs(2);
/// A line keeps so many seconds of work while it sheds as much as it serves, or more.
pub const LEAST_KEPT_S: f32 = 0.25;
/// It keeps more as it sheds less, or chance would keep an overload going. At this, it is over.
pub const MOST_KEPT_S: f32 = 1.5;
pub const GROWTH_INTERVAL: Duration = Duration::from_millis(200);
/// In a shorter lull, a backlog would reach the workers, where the line cannot order it.
pub const FULL_FOR: Duration = Duration::from_secs(8);
/// A fleet is catching up while all that waits is under this part of its recent peak.
pub const NEAR_PEAK: f32 = 0.95;
/// A wait this long is no burst's, unless it is getting shorter.
pub const STANDING: Duration = Duration::from_secs(5);
/// No overload begins until the line and the workers' queues together take so many seconds to serve.
/// Chance or a brief fault can bring less. At 3, a mild overload's refusals took over a second.
pub const DEEP_S: f32 = 2.5;
/// The line alone must take so long, or half of that if another router has found the overload.
pub const LEAST_LINE_S: f32 = 1.0;
/// So much more may have gathered while the window was shut to measure distance.
pub const STOP_S: f32 = 1.0;
/// No overload begins for this long after a woken router's requests reach the workers. Nor is another
/// pause excused for half as long again, or a router that keeps stalling would stop all shedding.
pub const CATCHING_UP: Duration = Duration::from_secs(10);

// Whom it sheds, and who gets what comes free: journal/order.md and journal/forgiving.md.

/// A tenant has had its share at this part of the mean usage of those that are kept waiting.
pub const NEAR_SHARE: f32 = 0.8;
/// For one that has not, the line may be so many seconds longer.
pub const UNDER_SHARE_S: f32 = 2.0;
/// After so long it is too late for a quick refusal, so a request with only so many seconds to go stays.
pub const SETTLED: (Duration, f32) = (Duration::from_millis(875), 1.0);
/// A line with fewer requests and less work than this is no overload, however little is being served.
/// It gathers behind any slow step of an idle fleet.
pub const SLIGHT: (u32, f32) = (24, 1.0);
/// Where requests are few and long, chance alone brings so many at once. They are added to a second's work.
pub const CHANCE: f32 = 5.0;
/// A tenant with little in line is not shed while its unserved work is under this part of the median.
/// Its dearest request counts as a usual one, since one request is no flood.
pub const MINOR: f32 = 1.0 / 3.0;
/// It has little if [`CHANCE`] explains its requests, or the line serves as much in so many seconds.
pub const LITTLE_S: f32 = 0.5;
/// What was shed in so many seconds counts as unserved.
pub const SHED_COUNTS_S: f32 = 4.0;
/// Workers with so many seconds queued at the median are full, even if nothing waits here.
pub const FULL_QUEUE_S: f32 = 2.5;
/// An overload is over once the line is empty, and nothing has joined it for this long.
pub const DESERTED: Duration = Duration::from_millis(500);
/// An offer is waited for this long, and a request that could not use one gets no other for as long.
pub const OFFER_LASTS: Duration = Duration::from_millis(100);
/// After so many offers in vain, a request keeps what it finds.
pub const MOST_IN_VAIN: u32 = 4;

// The window on the network: journal/congestion.md.

/// The queueing delay that is aimed for. It is half of the limit on extra wait.
pub const TARGET_S: f32 = 0.25;
/// A ping that speaks for the fleet follows an order this often, and so many of them are judged.
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
pub const SAMPLES: usize = 12;
/// The limit changes this often.
pub const ROUND: Duration = Duration::from_millis(100);
/// The limit while the queues drain, and the least at any time.
pub const LEAST_ORDERS: u32 = 6;
pub const LEAST_WORK: f32 = (LEAST_ORDERS * 2 * FIXED_TOKENS) as f32;
/// On clear links a limit does not shrink below this. So few orders arrive in a round that their rate
/// is mostly chance.
pub const LIGHT_WORK: f32 = 8.0 * LEAST_WORK;
/// A longer delay is never put down to distance, which keeps it well within a lease.
pub const MOST_DISTANCE: Duration = Duration::from_millis(800);
/// An unanswered ping, a measured delay and a limit that nothing waits for count for this long.
pub const MEMORY: Duration = Duration::from_secs(2);
/// A copy is charged the network's delay once for every so many tokens.
pub const TOKENS_PER_DELAY: f32 = 2048.0;
/// Shorter delays come and go on any busy machine.
pub const NOISE_S: f32 = 0.03;

//! What each tenant has lately asked of the fleet through this router, for its weight.

use foldhash::HashMap;

use crate::scheduler::Standing;
use crate::{TenantTag, Time};

/// The time constant with which a flood is noticed, and forgiven.
const RECENT_S: f32 = 2.0;
/// A tenant's short jobs or its long ones are backlogged if they take so many times their own
/// service. A crowd that the fleet can carry stays below this.
const BACKLOGGED_SLOWDOWN: [f32; 2] = [40.0, 5.0];

/// A tenant's short jobs or its long ones. They are kept apart, or one cold prompt would hold up
/// its tenant's cache hits for seconds.
#[derive(Clone, Copy, Default)]
struct Class {
    waiting: u32,
    served_s: f32,
    /// The recent means of its requests that had no first token, and of those being served.
    mean_waiting: f32,
    in_service: f32,
}

/// The sum of some requests' ages, each over its tenant's weight.
#[derive(Clone, Copy, Default)]
struct Ages {
    rate: f64,
    offset: f64,
}

impl Ages {
    fn add(&mut self, arrived: Time, rate: f32) {
        self.rate += f64::from(rate);
        self.offset += f64::from(rate) * (arrived - Time::ZERO).as_secs_f64();
    }

    fn at(self, now: Time) -> f64 {
        self.rate * (now - Time::ZERO).as_secs_f64() - self.offset
    }
}

#[derive(Default)]
struct Account {
    weight: f32,
    at: Time,
    classes: [Class; 2],
    open: u32,
    /// Its long jobs that are being held at the door.
    held_long: u32,
    ages: Ages,
}

#[derive(Default)]
pub(super) struct Shares {
    accounts: HashMap<TenantTag, Account>,
    /// The tenants that have a request open, and the ages of all those requests.
    present: u32,
    ages: Ages,
}

impl Shares {
    fn account(&mut self, now: Time, tenant: TenantTag) -> &mut Account {
        let account = self.accounts.entry(tenant).or_default();
        let passed_s = (now - account.at).as_secs_f32();
        let [kept, recent] = [Standing::MEMORY_S, RECENT_S].map(|it| (-passed_s / it).exp());
        account.at = account.at.max(now);
        for class in &mut account.classes {
            class.served_s *= kept;
            class.in_service *= recent;
            class.mean_waiting += (1.0 - recent) * (class.waiting as f32 - class.mean_waiting);
        }
        account
    }

    pub fn open(&mut self, now: Time, tenant: TenantTag, weight: f32) {
        // Without a tenants file there is no end to their number.
        if self.accounts.len() == self.accounts.capacity() {
            self.accounts.retain(|_, it| {
                it.open > 0 || (now - it.at).as_secs_f32() < 5.0 * Standing::MEMORY_S
            });
            self.accounts.reserve(self.accounts.len());
        }
        let account = self.account(now, tenant);
        (account.open, account.weight) = (account.open + 1, weight);
        account.ages.add(now, 1.0 / weight);
        self.present += u32::from(account.open == 1);
        self.ages.add(now, 1.0 / weight);
    }

    pub fn close(&mut self, tenant: TenantTag, weight: f32, arrived: Time) {
        let account = self.accounts.get_mut(&tenant).expect("it is kept while a request is open");
        account.open -= 1;
        self.present -= u32::from(account.open == 0);
        // Starting afresh keeps rounding errors from adding up.
        for (ages, open) in [(&mut account.ages, account.open), (&mut self.ages, self.present)] {
            if open == 0 { *ages = Ages::default() } else { ages.add(arrived, -1.0 / weight) }
        }
    }

    pub fn begin_wait(&mut self, now: Time, tenant: TenantTag, is_long: bool) {
        self.account(now, tenant).classes[usize::from(is_long)].waiting += 1;
    }

    pub fn end_wait(&mut self, now: Time, tenant: TenantTag, is_long: bool) {
        self.account(now, tenant).classes[usize::from(is_long)].waiting -= 1;
    }

    pub fn hold_long(&mut self, now: Time, tenant: TenantTag, change: i32) {
        let held = &mut self.account(now, tenant).held_long;
        *held = held.saturating_add_signed(change);
    }

    pub fn charge(&mut self, now: Time, tenant: TenantTag, is_long: bool, seconds: f32) {
        let class = &mut self.account(now, tenant).classes[usize::from(is_long)];
        class.served_s += seconds;
        class.in_service += seconds / RECENT_S;
    }

    /// Takes back seconds for which a request counted as waiting.
    pub fn excuse(&mut self, now: Time, tenant: TenantTag, is_long: bool, seconds: f32) {
        let class = &mut self.account(now, tenant).classes[usize::from(is_long)];
        class.mean_waiting = (class.mean_waiting - seconds / RECENT_S).max(0.0);
    }

    /// The usage that counts against a short job or a long one, and whether the tenant is heavy.
    ///
    /// Heavy is half of the mean in open requests, weighed by their ages. So a lone tenant is
    /// heavy, as are fifty that are alike, and one whose requests soon end is not.
    pub fn standing(&mut self, now: Time, tenant: TenantTag, is_long: bool) -> Standing {
        let mean = self.ages.at(now) / f64::from(self.present.max(1));
        let account = self.account(now, tenant);
        let classes = account.classes[..=usize::from(is_long)].iter();
        let waiting = classes.clone().fold(0.0, |most, it| it.mean_waiting.max(most));
        let served_s: f32 = classes.map(|it| it.served_s).sum();
        let own = account.classes[usize::from(is_long)];
        // The means take seconds to show a tenant that has just filled every worker.
        let overflows = is_long && account.held_long >= (own.waiting / 3).max(3);
        Standing {
            usage: served_s / account.weight + Standing::ALWAYS_WAITING_S * waiting.min(1.0),
            is_backlogged: overflows
                || own.mean_waiting > BACKLOGGED_SLOWDOWN[usize::from(is_long)] * own.in_service,
            is_heavy: 2.0 * account.ages.at(now) >= mean - 1e-6,
            ..Standing::default()
        }
    }
}

//! What each tenant has lately asked of the fleet through this router, for its weight.

use foldhash::HashMap;

use quillpath_core::scheduler::{Answers, Standing};
use quillpath_core::{TenantTag, Time};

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
    /// What `queued` was when it last began to wait, and whether one request has waited alone since.
    queued_before: f32,
    is_alone: bool,
}

impl Class {
    /// How many of its requests have lately been in queues. The present wait of a lone request or a
    /// sparing tenant is left out, or being held would cost it the place that it is waiting for.
    fn queued(&self, is_sparing: bool) -> f32 {
        let is_spared = self.is_alone || is_sparing && self.waiting > 0;
        let most = if is_spared { self.queued_before } else { f32::MAX };
        (self.mean_waiting - self.in_service).min(most)
    }
}

/// The two times from which a request holds something until it ends.
#[derive(Clone, Copy)]
pub(super) enum Since {
    /// Memory and a place in a queue.
    Arrival,
    /// A seat.
    FirstToken,
}

/// The sum of some requests' ages, each over its tenant's weight.
#[derive(Clone, Copy, Default)]
struct Ages {
    /// The requests of one tenant, or else the tenants that have any.
    count: u32,
    rate: f64,
    offset: f64,
}

impl Ages {
    fn add(&mut self, count: i32, since: Time, rate: f32) {
        self.count = self.count.strict_add_signed(count);
        self.rate += f64::from(rate);
        self.offset += f64::from(rate) * (since - Time::ZERO).as_secs_f64();
        // Starting afresh keeps rounding errors from adding up.
        if self.count == 0 {
            *self = Self::default();
        }
    }

    fn at(self, now: Time) -> f64 {
        self.rate * (now - Time::ZERO).as_secs_f64() - self.offset
    }
}

/// Tokens to copy or compute, each over its tenant's weight. They are forgotten as service is.
#[derive(Clone, Copy, Default)]
struct Asked {
    work: f32,
    since: Time,
}

impl Asked {
    fn add(&mut self, now: Time, work: f32) {
        *self = Self { work: self.at(now) + work, since: self.since.max(now) };
    }

    fn at(self, now: Time) -> f32 {
        self.work * (-(now - self.since).as_secs_f32() / Standing::MEMORY_S).exp()
    }
}

#[derive(Default)]
struct Account {
    weight: f32,
    asked: Asked,
    at: Time,
    /// When its latest request came.
    opened: Time,
    classes: [Class; 2],
    /// Its long jobs that are being held at the door.
    held_long: u32,
    ages: [Ages; 2],
    /// How long its answers last, so that it is not taken for a quiet tenant while it has no seat.
    answer_s: Option<f32>,
}

#[derive(Default)]
pub(super) struct Shares {
    accounts: HashMap<TenantTag, Account>,
    /// Of all tenants.
    open: u32,
    asked: Asked,
    ages: [Ages; 2],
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
                it.ages[0].count > 0 || (now - it.at).as_secs_f32() < 5.0 * Standing::MEMORY_S
            });
            self.accounts.reserve(self.accounts.len());
        }
        let account = self.account(now, tenant);
        (account.weight, account.opened) = (weight, now);
        self.begin(now, tenant, weight, Since::Arrival);
    }

    pub fn latest_arrival(&self, tenant: TenantTag) -> Time {
        self.accounts.get(&tenant).map_or(Time::ZERO, |account| account.opened)
    }

    /// Whether the tenant asks little beside others: it has one request open where they have over two
    /// on average, or fewer than they have and under half of their recent work.
    pub fn is_sparing(&self, now: Time, tenant: TenantTag) -> bool {
        let Some(Account { ages: [Ages { count, .. }, _], asked, .. }) = self.accounts.get(&tenant)
        else {
            return false;
        };
        let (tenants, open) = (self.ages[0].count as f32, self.open as f32);
        let asks_little = 2.0 * tenants * asked.at(now) < self.asked.at(now);
        match count {
            0 => false,
            1 if 2.0 * tenants < open => true,
            _ => tenants * (*count as f32) < open && asks_little,
        }
    }

    /// Whether the tenant has lately asked for an equal share of the work or more, while none of its
    /// `rivals` is heavy or has asked for twice as much.
    pub fn asks_most(
        &self,
        now: Time,
        tenant: TenantTag,
        rivals: impl Iterator<Item = TenantTag>,
    ) -> bool {
        let own = self.accounts.get(&tenant).map_or(0.0, |it| it.asked.at(now));
        let half_mean = self.half_mean(now, Since::Arrival);
        let outdoes =
            |it: &Account| it.ages[0].at(now) >= half_mean || it.asked.at(now) > 2.0 * own;
        self.ages[0].count as f32 * own > self.asked.at(now)
            && !rivals.filter_map(|it| self.accounts.get(&it)).any(outdoes)
    }

    fn half_mean(&self, now: Time, since: Since) -> f64 {
        let all = self.ages[since as usize];
        all.at(now) / f64::from(2 * all.count.max(1)) - 1e-6
    }

    /// Counts a request's work once, whether or not it is ever served.
    pub fn ask(&mut self, now: Time, tenant: TenantTag, tokens: u32) {
        let account = self.account(now, tenant);
        let work = tokens as f32 / account.weight;
        account.asked.add(now, work);
        self.asked.add(now, work);
    }

    pub fn begin(&mut self, now: Time, tenant: TenantTag, weight: f32, since: Since) {
        self.open += u32::from(matches!(since, Since::Arrival));
        let own = &mut self.account(now, tenant).ages[since as usize];
        own.add(1, now, 1.0 / weight);
        let is_first = own.count == 1;
        self.ages[since as usize].add(is_first.into(), now, 1.0 / weight);
    }

    pub fn end(&mut self, now: Time, tenant: TenantTag, weight: f32, since: Since, began: Time) {
        self.open -= u32::from(matches!(since, Since::Arrival));
        let account = self.account(now, tenant);
        if let Since::FirstToken = since {
            let seconds = (now - began).as_secs_f32();
            account.answer_s = Some(seconds.midpoint(account.answer_s.unwrap_or(seconds)));
        }
        let own = &mut account.ages[since as usize];
        own.add(-1, began, -1.0 / weight);
        let was_last = own.count == 0;
        self.ages[since as usize].add(-i32::from(was_last), began, -1.0 / weight);
    }

    pub fn begin_wait(&mut self, now: Time, tenant: TenantTag, is_long: bool) {
        let class = &mut self.account(now, tenant).classes[usize::from(is_long)];
        if class.waiting == 0 {
            class.queued_before = class.queued(false);
        }
        (class.waiting, class.is_alone) = (class.waiting + 1, class.waiting == 0);
    }

    pub fn end_wait(&mut self, now: Time, tenant: TenantTag, is_long: bool) {
        let class = &mut self.account(now, tenant).classes[usize::from(is_long)];
        (class.waiting, class.is_alone) = (class.waiting - 1, false);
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
    /// heavy, as are fifty that are alike, and one whose requests soon end is not. Answers last by the
    /// same measure, taken from their first tokens, if that comes to a second.
    pub fn standing(&mut self, now: Time, tenant: TenantTag, is_long: bool) -> Standing {
        let half_mean = [Since::Arrival, Since::FirstToken].map(|it| self.half_mean(now, it));
        let is_sparing = self.is_sparing(now, tenant);
        let account = self.account(now, tenant);
        let classes = account.classes[..=usize::from(is_long)].iter();
        let queued = classes.clone().map(|it| it.queued(is_sparing)).fold(0.0, f32::max);
        let served_s: f32 = classes.map(|it| it.served_s).sum();
        let own = account.classes[usize::from(is_long)];
        // The means take seconds to show a tenant that has just filled every worker.
        let overflows = is_long && account.held_long >= (own.waiting / 3).max(3);
        let seated_s = |each: f32| account.ages[1].at(now) + f64::from(each / account.weight);
        let answers = match account.answer_s {
            Some(each) if seated_s(each) < half_mean[1].max(1.0) => Answers::Brief,
            None if account.ages[0].count <= 1 => Answers::Unknown,
            _ => Answers::Lasting,
        };
        Standing {
            usage: served_s / account.weight + Standing::ALWAYS_WAITING_S * queued.min(1.0),
            is_backlogged: overflows
                || own.mean_waiting > BACKLOGGED_SLOWDOWN[usize::from(is_long)] * own.in_service,
            is_heavy: account.ages[0].at(now) >= half_mean[0],
            answers,
            ..Standing::default()
        }
    }
}

//! Proves from a template's syntax that a further step of an agent only adds to the end of its prompt.
//!
//! A *step* is an answer with calls, and their results. The proof holds if one forward loop prints
//! steps, no step changes a variable that outlives its turn of a loop, and places in the list are only
//! compared, or moved by a constant. Anything that is not understood here fails it.

use std::collections::BTreeMap;

use minijinja::State;
use minijinja::machinery::ast::{BinOp, BinOpKind, CallArg, Expr, ForLoop, Stmt, UnaryOpKind};

const MAX_REACH: usize = 16;

pub(crate) struct Locality {
    /// No message's text depends on one further away than this, or on more of the first ones.
    pub reach: usize,
    /// Its variables, and the fields of its namespaces. One that outlives loops has a nameless field.
    names: BTreeMap<String, Kind>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// It shows nothing of how many steps there are.
    Plain,
    /// The messages, but perhaps for the first few.
    List,
    Reversed,
    Namespace,
    /// The place of the loop's message, from the start and from the end.
    Here,
    Back,
    /// The length of the list.
    End,
    /// A place that has been kept in a namespace.
    Kept,
}

#[derive(Clone, Copy, Default)]
struct Scope<'a> {
    /// The variable of the loop over messages that this is in, and the role that it is taken to have.
    message: Option<&'a str>,
    role: Option<&'static str>,
    /// What the innermost loop is over.
    innermost: Option<Kind>,
    /// It is in a loop, a macro or a block that captures its text.
    is_nested: bool,
    is_conditional: bool,
    is_macro: bool,
}

#[derive(Default)]
struct Proof {
    names: BTreeMap<String, Kind>,
    reach: usize,
    prints_steps: bool,
    /// The variables that were set before the loop that prints steps ended.
    outer: Vec<String>,
    is_past_steps: bool,
    /// What the present loop over messages does. It may not do both, since the place before the
    /// first is the last, and further steps change that message.
    looks_around: bool,
    sets_outer: bool,
}

impl Locality {
    pub fn of(template: &Stmt) -> Option<Self> {
        let mut names = BTreeMap::from([("messages".to_owned(), Kind::List)]);
        // A name may be used above the place where it is set.
        loop {
            let mut proof = Proof { names: names.clone(), reach: 1, ..Proof::default() };
            proof.statement(template, Scope::default())?;
            if proof.names == names {
                let holds = proof.is_past_steps && proof.reach <= MAX_REACH;
                return holds.then_some(Self { reach: proof.reach, names });
            }
            names = proof.names;
        }
    }

    /// All that a rendering of so many messages has left for further steps to see.
    pub fn leavings(&self, state: &State, messages: usize) -> String {
        let describe = |(name, &kind): (&String, &Kind)| {
            let value = match name.split_once('.') {
                Some((space, field)) => state.lookup(space).and_then(|it| it.get_attr(field).ok()),
                None => state.lookup(name),
            };
            match kind {
                Kind::Plain => format!("{value:?}\n"),
                Kind::Namespace => format!("{}\n", value.is_some()),
                _ => {
                    let place = value.and_then(|it| it.len().map(|it| it as i64).or(it.as_i64()));
                    // Further steps are after all that is far from the end.
                    let distance = |place| (messages as i64).saturating_sub(place);
                    format!("{:?}\n", place.map(|it| distance(it).min(self.reach as i64 + 1)))
                }
            }
        };
        self.names.iter().map(describe).collect()
    }
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}

fn number(expression: &Expr) -> Option<i64> {
    match expression {
        Expr::Const(it) => it.value.as_i64().filter(|_| it.value.is_integer()),
        Expr::UnaryOp(it) if matches!(it.op, UnaryOpKind::Neg) => number(&it.expr)?.checked_neg(),
        _ => None,
    }
}

fn word<'a>(expression: &'a Expr) -> Option<&'a str> {
    if let Expr::Const(it) = expression { it.value.as_str() } else { None }
}

fn variable<'a>(expression: &Expr<'a>) -> Option<&'a str> {
    if let Expr::Var(it) = expression { Some(it.id) } else { None }
}

impl Scope<'_> {
    /// What a condition must come to, given the message's role.
    fn decide(self, condition: &Expr) -> Option<bool> {
        let it = match condition {
            Expr::UnaryOp(it) if matches!(it.op, UnaryOpKind::Not) => {
                return Some(!self.decide(&it.expr)?);
            }
            Expr::BinOp(it) => it,
            _ => return None,
        };
        let either = |decisive: bool| match [&it.left, &it.right].map(|side| self.decide(side)) {
            sides if sides.contains(&Some(decisive)) => Some(decisive),
            [left, right] => left.and(right),
        };
        let is_role = || {
            let message = match &it.left {
                Expr::GetAttr(it) if it.name == "role" => &it.expr,
                Expr::GetItem(it) if word(&it.subscript_expr) == Some("role") => &it.expr,
                _ => return None,
            };
            require(variable(message)? == self.message?)?;
            Some(word(&it.right)? == self.role?)
        };
        match it.op {
            BinOpKind::ScAnd => either(false),
            BinOpKind::ScOr => either(true),
            BinOpKind::Eq => is_role(),
            BinOpKind::Ne => Some(!is_role()?),
            _ => None,
        }
    }
}

impl Proof {
    fn block<'a>(&mut self, block: &[Stmt<'a>], scope: Scope<'a>) -> Option<()> {
        block.iter().try_for_each(|it| self.statement(it, scope))
    }

    fn statement<'a>(&mut self, statement: &Stmt<'a>, scope: Scope<'a>) -> Option<()> {
        let nested = Scope { is_nested: true, ..scope };
        self.prints_steps |=
            scope.role.is_some() && matches!(statement, Stmt::EmitRaw(_) | Stmt::EmitExpr(_));
        match statement {
            Stmt::Template(it) => self.block(&it.children, scope),
            Stmt::EmitRaw(_) | Stmt::Continue(_) => Some(()),
            Stmt::EmitExpr(it) => self.plain(&it.expr, scope),
            Stmt::ForLoop(it) => self.repetition(it, scope),
            Stmt::Break(_) => require(scope.innermost != Some(Kind::List))
                .and(require(scope.innermost == Some(Kind::Plain) || scope.role.is_none())),
            Stmt::IfCond(it) => {
                self.condition(&it.expr, scope)?;
                let (verdict, inner) =
                    (scope.decide(&it.expr), Scope { is_conditional: true, ..scope });
                let branches = [(false, &it.true_body), (true, &it.false_body)].into_iter();
                branches
                    .filter(|it| verdict != Some(it.0))
                    .try_for_each(|it| self.block(it.1, inner))
            }
            Stmt::Set(it) => self.set(&it.target, &it.expr, scope),
            Stmt::SetBlock(it) if it.filter.is_none() => {
                self.bind(&it.target, scope)?;
                self.block(&it.body, nested)
            }
            Stmt::WithBlock(it) if it.assignments.is_empty() => self.block(&it.body, nested),
            Stmt::Macro(it) if !scope.is_nested && !scope.is_conditional => {
                let nested = Scope { is_macro: true, ..nested };
                it.args.iter().try_for_each(|it| self.bind(it, nested))?;
                it.defaults.iter().try_for_each(|it| self.plain(it, nested))?;
                // A step may call it, and what it prints is only its value.
                let prints_steps = self.prints_steps;
                self.block(&it.body, nested)?;
                self.block(&it.body, Scope { role: Some("tool"), ..nested })?;
                self.prints_steps = prints_steps;
                Some(())
            }
            _ => None,
        }
    }

    fn repetition<'a>(&mut self, it: &ForLoop<'a>, scope: Scope<'a>) -> Option<()> {
        let over = self.kind(&it.iter, scope)?;
        let mut inner = Scope { innermost: Some(over), is_nested: true, ..scope };
        require(!it.recursive && it.else_body.is_empty())?;
        self.bind(&it.target, inner)?;
        if over == Kind::Plain {
            // There, `loop` is still the outer one.
            it.filter_expr.iter().try_for_each(|it| self.condition(it, scope))?;
            return self.block(&it.body, inner);
        }
        require(matches!(over, Kind::List | Kind::Reversed) && it.filter_expr.is_none())?;
        require(!scope.is_nested && !self.is_past_steps)?;
        inner.message = Some(variable(&it.target)?);
        (self.looks_around, self.sets_outer) = (false, false);
        for role in [None, Some("assistant"), Some("tool")] {
            self.block(&it.body, Scope { role, ..inner })?;
        }
        require(!(self.looks_around && self.sets_outer))?;
        self.is_past_steps = self.prints_steps;
        require(!self.prints_steps || over == Kind::List && !scope.is_conditional)
    }

    fn set(&mut self, target: &Expr, value: &Expr, scope: Scope) -> Option<()> {
        match (target, value) {
            (Expr::Var(space), Expr::Call(call)) if variable(&call.expr) == Some("namespace") => {
                self.name(space.id.into(), Kind::Namespace, scope)?;
                call.args.iter().try_for_each(|argument| match argument {
                    CallArg::Kwarg(field, value) => self.keep(space.id, field, value, scope),
                    _ => None,
                })
            }
            (Expr::GetAttr(field), _) => {
                let space = variable(&field.expr)?;
                require(self.names.get(space) == Some(&Kind::Namespace))?;
                let is_outer = self.names.contains_key(&format!("{space}."));
                require(!is_outer || scope.role.is_none() && !self.is_past_steps)?;
                self.sets_outer |= is_outer;
                self.keep(space, field.name, value, scope)
            }
            (Expr::Var(name), _) => {
                let kind = self.kind(value, scope)?;
                self.name(name.id.into(), kind, scope)
            }
            _ => self.plain(value, scope).and(self.bind(target, scope)),
        }
    }

    fn keep(&mut self, space: &str, field: &str, value: &Expr, scope: Scope) -> Option<()> {
        let name = format!("{space}.{field}");
        let known = self.names.get(&name).copied();
        let kind = match self.kind(value, scope)? {
            Kind::Here | Kind::End | Kind::Kept => Kind::Kept,
            Kind::Plain if known == Some(Kind::Kept) => return self.offset(value, scope).map(drop),
            Kind::Plain => Kind::Plain,
            _ => return None,
        };
        self.names.insert(name, kind);
        Some(())
    }

    fn bind(&mut self, target: &Expr, scope: Scope) -> Option<()> {
        match target {
            Expr::List(it) => it.items.iter().try_for_each(|it| self.bind(it, scope)),
            _ => self.name(variable(target)?.into(), Kind::Plain, scope),
        }
    }

    /// A name has one kind throughout the template.
    fn name(&mut self, name: String, kind: Kind, scope: Scope) -> Option<()> {
        require(name != "loop" && Some(&*name) != scope.message)?;
        if scope.innermost.is_none() && !scope.is_macro {
            // The leavings must be what steps saw.
            require(!(self.is_past_steps && self.outer.contains(&name)))?;
            self.outer.extend((!self.is_past_steps).then(|| name.clone()));
            if kind == Kind::Namespace {
                self.names.insert(format!("{name}."), kind);
            }
        }
        require(*self.names.entry(name).or_insert(kind) == kind)
    }

    /// Takes a constant by which a place is moved, or with which it is compared.
    fn offset(&mut self, constant: &Expr, scope: Scope) -> Option<i64> {
        let offset = number(constant).filter(|it| it.unsigned_abs() <= MAX_REACH as u64)?;
        self.reach += if scope.role.is_none() { offset.unsigned_abs() as usize } else { 0 };
        Some(offset)
    }

    fn plain(&mut self, expression: &Expr, scope: Scope) -> Option<()> {
        require(self.kind(expression, scope)? == Kind::Plain)
    }

    fn all_plain<'a>(
        &mut self,
        all: impl IntoIterator<Item = &'a Expr<'a>>,
        arguments: &'a [CallArg<'a>],
        scope: Scope,
    ) -> Option<Kind> {
        let arguments = arguments.iter().map(|argument| match argument {
            CallArg::Pos(it)
            | CallArg::Kwarg(_, it)
            | CallArg::PosSplat(it)
            | CallArg::KwargSplat(it) => it,
        });
        all.into_iter().chain(arguments).try_for_each(|it| self.plain(it, scope))?;
        Some(Kind::Plain)
    }

    /// The list is never empty, so it may be tested for that.
    fn condition(&mut self, expression: &Expr, scope: Scope) -> Option<()> {
        match expression {
            Expr::UnaryOp(it) if matches!(it.op, UnaryOpKind::Not) => {
                self.condition(&it.expr, scope)
            }
            Expr::BinOp(it) if matches!(it.op, BinOpKind::ScAnd | BinOpKind::ScOr) => {
                self.condition(&it.left, scope).and(self.condition(&it.right, scope))
            }
            Expr::Test(it) if it.name == "defined" => self.condition(&it.expr, scope),
            _ => require(matches!(self.kind(expression, scope)?, Kind::Plain | Kind::List)),
        }
    }

    fn kind(&mut self, expression: &Expr, scope: Scope) -> Option<Kind> {
        let named = |name: &str| self.names.get(name).copied().unwrap_or(Kind::Plain);
        match expression {
            Expr::Const(_) => Some(Kind::Plain),
            Expr::Var(it) => {
                Some(named(it.id)).filter(|&kind| kind != Kind::Namespace && it.id != "loop")
            }
            Expr::GetAttr(it) => match variable(&it.expr) {
                Some("loop") => match (scope.innermost?, it.name) {
                    (Kind::Plain, _) | (_, "first" | "last" | "previtem" | "nextitem") => {
                        Some(Kind::Plain)
                    }
                    (Kind::List, "index0") => Some(Kind::Here),
                    (Kind::Reversed, "index0") => Some(Kind::Back),
                    _ => None,
                },
                Some(space) if named(space) == Kind::Namespace => {
                    Some(named(&format!("{space}.{}", it.name)))
                }
                _ => self.all_plain([&it.expr], &[], scope),
            },
            Expr::GetItem(it) if self.kind(&it.expr, scope)? == Kind::List => {
                let is_near = match self.kind(&it.subscript_expr, scope)? {
                    Kind::Here => {
                        self.looks_around = true;
                        true
                    }
                    _ => self.offset(&it.subscript_expr, scope)? >= 0 || self.is_past_steps,
                };
                is_near.then_some(Kind::Plain)
            }
            Expr::GetItem(it) => self.all_plain([&it.expr, &it.subscript_expr], &[], scope),
            Expr::Slice(it) => match (self.kind(&it.expr, scope)?, &it.start, &it.stop, &it.step) {
                (Kind::List, Some(start), None, None) => {
                    (self.offset(start, scope)? >= 0).then_some(Kind::List)
                }
                (Kind::List, None, None, Some(step)) => {
                    (number(step)? == -1).then_some(Kind::Reversed)
                }
                (Kind::Plain, start, stop, step) => {
                    self.all_plain([start, stop, step].into_iter().flatten(), &[], scope)
                }
                _ => None,
            },
            Expr::Filter(it) => match (self.kind(it.expr.as_ref()?, scope)?, it.name) {
                (Kind::List, "length" | "count") if it.args.is_empty() => Some(Kind::End),
                (Kind::Plain, _) => self.all_plain([], &it.args, scope),
                _ => None,
            },
            Expr::BinOp(it) => self.operation(it, scope),
            Expr::IfExpr(it) => {
                self.condition(&it.test_expr, scope)?;
                let other =
                    it.false_expr.as_ref().map_or(Some(Kind::Plain), |it| self.kind(it, scope));
                self.kind(&it.true_expr, scope).filter(|&kind| Some(kind) == other)
            }
            Expr::UnaryOp(it) => self.all_plain([&it.expr], &[], scope),
            Expr::Test(it) => self.all_plain([&it.expr], &it.args, scope),
            Expr::Call(it) => self.all_plain([&it.expr], &it.args, scope),
            Expr::Compare(it) => {
                self.all_plain(it.ops.iter().map(|it| &it.expr).chain([&it.expr]), &[], scope)
            }
            Expr::List(it) => self.all_plain(&it.items, &[], scope),
            Expr::Tuple(it) => self.all_plain(&it.items, &[], scope),
            Expr::Map(it) => self.all_plain(it.keys.iter().chain(&it.values), &[], scope),
        }
    }

    fn operation(&mut self, it: &BinOp, scope: Scope) -> Option<Kind> {
        use BinOpKind::{Add, Eq, Gt, Gte, Lt, Lte, Ne, Sub};
        use Kind::{Back, End, Here, Kept, Plain};
        let compares = matches!(it.op, Eq | Ne | Lt | Lte | Gt | Gte);
        match (self.kind(&it.left, scope)?, &it.op, self.kind(&it.right, scope)?) {
            (Plain, _, Plain) => Some(Plain),
            (End, Sub, Back) => Some(Here),
            (place @ (Here | End), Add | Sub, Plain) => {
                self.offset(&it.right, scope).and(Some(place))
            }
            (Here | End, _, Plain) if compares => self.offset(&it.right, scope).and(Some(Plain)),
            (Here, _, End | Kept) | (End | Kept, _, Here) if compares => Some(Plain),
            _ => None,
        }
    }
}

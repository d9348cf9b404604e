//! What a request has of this router while it is on its [`Journey`].

use std::sync::Arc;

use bytes::Bytes;
use memchr::memmem::rfind;
use quillpath_cells::{Bearing, Cells, Journey, Lost};
use quillpath_core::PROMISED_WAIT;
use quillpath_core::wire::{Forwarded, ReplyPart, Stride};
use quillpath_node::clock;
use quillpath_node::http::Connection;
use quillpath_routing::MOST_AGEING;
use quillpath_tenants::Watch;

use crate::Backend;
use crate::admission::account::Reservation;
use crate::answer::resume::last_id;
use crate::error::ApiError;
use crate::format::{Envelope, Shape, Sink};
use crate::generate::cached_in;
use crate::head::Head;
use crate::prepare::Received;
use crate::service::Service;

pub struct Escort {
    journey: Journey,
    room: Reservation,
    watch: Watch,
    /// The last piece of a stream that has gone to the client.
    sent: Bytes,
}

impl Escort {
    pub fn begin(
        (service, cells, connection): (Service<impl Backend>, Arc<Cells>, &Arc<Connection>),
        path: String,
        head: Head,
        Received { bytes: body, arrived, .. }: Received,
        Bearing { model, key: home_key, conversation }: Bearing,
        room: Reservation,
    ) -> Result<Self, ApiError> {
        let tenant = head.tenant()?.clone();
        let watch = head.watch(&service.api.tenants, &tenant);
        let extra_wait = service.api.max_wait(&tenant).saturating_sub(PROMISED_WAIT);
        let request = Forwarded {
            cell: cells.name().clone(),
            tenant,
            key: head.key_hash(),
            path,
            headers: head.headers(),
            answer_id: head.answer_id,
            model,
            home_key,
            conversation,
            is_accepted: false,
            age: clock::now() - arrived,
            body,
            cached_tokens: None,
            created: head.created,
            begun: None,
            is_blamed: false,
        };
        let (own, client) = (cells.clone(), connection.clone());
        let answer_here = move |request| service.visit(&own, request, &client, true);
        let mut journey = Journey::new(cells, request, extra_wait, answer_here);
        if !journey.is_here() {
            let unread = connection.take_unread().unwrap_or_default();
            journey.waiting_since = arrived.min(clock::now() - unread.min(MOST_AGEING));
        }
        let mut escort = Self { journey, room, watch, sent: Bytes::new() };
        escort.hold(0)?;
        escort.journey.ask();
        Ok(escort)
    }

    /// Sets memory aside for the request, and for so much of the response.
    pub fn hold(&mut self, response_bytes: usize) -> Result<(), ApiError> {
        self.room.keep(self.journey.bytes_with(response_bytes))
    }

    pub async fn next(&mut self) -> Result<ReplyPart, ApiError> {
        let part = self.watch.run_until_cancelled(self.journey.next()).await;
        let lost = |Lost| ApiError::unavailable("the cell that was answering is out of reach");
        let part = part.ok_or_else(ApiError::removed)?.map_err(lost)?;
        if let ReplyPart::Head { headers, .. } = &part {
            self.journey.request.cached_tokens = cached_in(headers);
        }
        Ok(part)
    }

    pub fn note_sent(&mut self, piece: &Bytes, strides: Vec<Stride>) {
        let held = self.journey.bytes_with(0);
        self.journey.note_sent(piece, strides, last_id);
        self.sent = piece.clone();
        if self.journey.bytes_with(0) != held && self.hold(0).is_err() {
            self.journey.stay();
            _ = self.hold(0);
        }
    }

    /// The event that ends a stream which no cell can finish.
    pub fn last_event(&self, error: &ApiError) -> Bytes {
        const NUMBER: &[u8] = br#""sequence_number":"#;
        let digits = rfind(&self.sent, NUMBER).map(|at| &self.sent[at + NUMBER.len()..]);
        let number = digits.and_then(|it| it.split(|it| !it.is_ascii_digit()).next());
        let number = number.and_then(|it| str::from_utf8(it).ok()?.parse::<u32>().ok());

        let shape = Shape::ALL.into_iter().find(|it| it.path() == self.journey.request.path);
        let mut format = shape.unwrap_or(Shape::Chat).format(Envelope::default());
        let mut out = Sink::default();
        format.skip(number.map_or(0, |it| it.saturating_add(1)));
        // The error must not be read as the rest of a half-sent event.
        format.fail(out.put(if self.sent.ends_with(b"\n\n") { "" } else { "\n\n" }), error);
        out.take()
    }
}

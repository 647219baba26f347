//! Messages to and from one client.
//!
//! pgwire encodes what we send. What we receive is decoded here, because its decoder trusts the lengths inside a
//! message and replaces bytes that are not UTF-8.

use crate::error::{Error, Result};
use admission::{Account, Busy, Held};
use bytes::{Buf, Bytes, BytesMut, TryGetError};
use pgwire::messages::Message;
use pgwire::messages::response::{CommandComplete, ErrorResponse, NoticeResponse};
use query::QueryError;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Twice the longest SQL that the engine takes, so that it can refuse that without ending the connection.
pub const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// Of what a client sends before it has signed in.
pub const MAX_STARTUP_BYTES: usize = 10_000;
const BUFFER_BYTES: usize = 64 << 10;
/// What a client must read within its patience, and may read between two checks of its rights.
const WRITE_BYTES: usize = 16 * BUFFER_BYTES;
/// A client that takes no byte for this long is dropped, with whatever its statement holds.
const WRITE_PATIENCE: Duration = Duration::from_secs(600);

pub enum Request {
    Password(String),
    Query(String),
    Parse {
        name: String,
        sql: String,
        types: Vec<u32>,
    },
    Bind(Bind),
    Describe(Target),
    Execute {
        portal: String,
        max_rows: Option<usize>,
    },
    Close(Target),
    /// Data for a `COPY FROM`, which some clients send before they hear that it is refused.
    Copied,
    Flush,
    Sync,
    Terminate,
}

pub struct Bind {
    pub portal: String,
    pub statement: String,
    pub formats: Formats,
    pub values: Vec<Option<Bytes>>,
    pub result_formats: Formats,
}

pub enum Target {
    Statement(String),
    Portal(String),
}

/// Which values are binary: none, one flag for all, or a flag each.
#[derive(Clone, Default)]
pub struct Formats(pub Vec<bool>);

impl Formats {
    pub fn is_binary(&self, nth: usize) -> bool {
        self.0.get(if self.0.len() == 1 { 0 } else { nth }) == Some(&true)
    }

    pub fn check(&self, count: usize) -> Result<()> {
        let given = self.0.len();
        let mismatch = || Error::protocol(format_args!("{given} formats were given for {count} values"));
        (given <= 1 || given == count).then_some(()).ok_or_else(mismatch)
    }
}

impl From<TryGetError> for Error {
    fn from(_: TryGetError) -> Self {
        cut_short()
    }
}

fn cut_short() -> Error {
    Error::protocol("a message is shorter than its contents")
}

pub fn utf8(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).map_err(|_| Error::invalid("22021", "text must be UTF-8"))
}

pub fn string(body: &mut Bytes) -> Result<String> {
    let end = body.iter().position(|&byte| byte == 0).ok_or_else(cut_short)?;
    Ok(utf8(&body.split_to(end + 1)[..end])?.to_owned())
}

/// A length and that many bytes, or -1 for NULL.
fn value(body: &mut Bytes) -> Result<Option<Bytes>> {
    match body.try_get_i32()? {
        -1 => Ok(None),
        length if length as usize <= body.len() => Ok(Some(body.split_to(length as usize))),
        _ => Err(cut_short()),
    }
}

fn list<T>(body: &mut Bytes, item: impl Fn(&mut Bytes) -> Result<T>) -> Result<Vec<T>> {
    (0..body.try_get_u16()?).map(|_| item(body)).collect()
}

fn formats(body: &mut Bytes) -> Result<Formats> {
    let is_binary = |body: &mut Bytes| match body.try_get_u16()? {
        code @ (0 | 1) => Ok(code == 1),
        code => Err(Error::protocol(format_args!("there is no format {code}"))),
    };
    list(body, is_binary).map(Formats)
}

fn target(body: &mut Bytes) -> Result<Target> {
    match body.try_get_u8()? {
        b'S' => string(body).map(Target::Statement),
        b'P' => string(body).map(Target::Portal),
        _ => Err(Error::protocol("a statement or a portal must be named")),
    }
}

/// One message, not yet decoded.
pub struct Frame {
    pub tag: u8,
    body: Bytes,
    /// For a long one. It has no body if that was refused.
    memory: Option<Result<Held, Busy>>,
}

impl Frame {
    /// The request's memory is charged for as long as the frame is kept.
    pub fn decode(&mut self) -> Result<Request> {
        if let Some(Err(busy)) = self.memory.take_if(|memory| memory.is_err()) {
            return Err(QueryError::from(busy).into());
        }
        let body = &mut std::mem::take(&mut self.body);
        let request = match self.tag {
            b'p' => Request::Password(string(body)?),
            b'Q' => Request::Query(string(body)?),
            b'P' => Request::Parse {
                name: string(body)?,
                sql: string(body)?,
                types: list(body, |body| Ok(body.try_get_u32()?))?,
            },
            b'B' => Request::Bind(Bind {
                portal: string(body)?,
                statement: string(body)?,
                formats: formats(body)?,
                values: list(body, value)?,
                result_formats: formats(body)?,
            }),
            b'D' => Request::Describe(target(body)?),
            b'E' => Request::Execute {
                portal: string(body)?,
                max_rows: usize::try_from(body.try_get_i32()?).ok().filter(|&rows| rows > 0),
            },
            b'C' => Request::Close(target(body)?),
            b'd' | b'c' | b'f' => return Ok(Request::Copied),
            b'F' => return Err(Error::unsupported("a FunctionCall message")),
            b'H' => Request::Flush,
            b'S' => Request::Sync,
            b'X' => Request::Terminate,
            tag => return Err(Error::protocol(format_args!("there is no message of type {tag}")).fatal()),
        };
        // What follows a NUL in a statement must not be dropped unseen.
        body.is_empty().then_some(request).ok_or_else(|| Error::protocol("a message is longer than its contents"))
    }
}

/// The size of a message's body, given its length field.
pub fn body_size(length: u32, limit: usize) -> Result<usize> {
    match (length as usize).checked_sub(4) {
        Some(size) if size <= limit => Ok(size),
        Some(_) => Err(Error::limit(format_args!("a message may have at most {limit} bytes")).fatal()),
        None => Err(cut_short().fatal()),
    }
}

/// Its methods may be cancelled without losing a byte.
pub struct Reader {
    socket: Box<dyn AsyncRead + Send + Unpin>,
    buffer: BytesMut,
    /// Who is charged for a message that is longer than the buffer.
    owner: Option<Account>,
    /// The message whose body is arriving, and how many bytes of that have yet to be taken from the buffer.
    begun: Option<(Frame, usize)>,
}

impl Reader {
    pub fn new(socket: impl AsyncRead + Send + Unpin + 'static) -> Self {
        Self { socket: Box::new(socket), buffer: BytesMut::new(), owner: None, begun: None }
    }

    pub fn charged_to(self, owner: Account) -> Self {
        Self { owner: Some(owner), ..self }
    }

    pub async fn next(&mut self, limit: usize) -> Result<Frame> {
        loop {
            if let (None, Some(&[tag, a, b, c, d])) = (&self.begun, self.buffer.first_chunk()) {
                let size = body_size(u32::from_be_bytes([a, b, c, d]), limit)?;
                let memory = self.owner.as_ref().filter(|_| size > BUFFER_BYTES).map(|owner| owner.try_hold(size));
                self.buffer.advance(5);
                if let Some(Ok(_)) = memory {
                    self.buffer.reserve(size + BUFFER_BYTES - self.buffer.len().min(size));
                }
                self.begun = Some((Frame { tag, body: Bytes::new(), memory }, size));
            }
            if let Some((Frame { memory: Some(Err(_)), .. }, left)) = &mut self.begun {
                let skipped = self.buffer.len().min(*left);
                self.buffer.advance(skipped);
                *left -= skipped;
            }
            if let Some((frame, size)) = self.begun.take_if(|(_, size)| *size <= self.buffer.len()) {
                let body = self.buffer.split_to(size).freeze();
                if frame.memory.is_some() {
                    // An idle connection must not keep the memory of its longest message.
                    self.buffer = BytesMut::from(&self.buffer[..]);
                }
                return Ok(Frame { body, ..frame });
            }
            self.fill().await?;
        }
    }

    /// Returns when the client has gone.
    pub async fn closed(&mut self) -> Error {
        while self.buffer.len() < BUFFER_BYTES {
            if let Err(error) = self.fill().await {
                return error;
            }
        }
        std::future::pending().await
    }

    async fn fill(&mut self) -> Result<()> {
        self.buffer.reserve(BUFFER_BYTES / 8);
        match self.socket.read_buf(&mut self.buffer).await? {
            0 => Err(std::io::Error::from(std::io::ErrorKind::UnexpectedEof).into()),
            _ => Ok(()),
        }
    }
}

/// Only whole messages are queued, so a cancelled flush leaves the stream intact.
pub struct Writer {
    socket: Box<dyn AsyncWrite + Send + Sync + Unpin>,
    buffer: BytesMut,
    /// Fails once the client may have no more rows.
    check_rights: Box<dyn Fn() -> Result<()> + Send + Sync>,
}

impl Writer {
    pub fn new(socket: impl AsyncWrite + Send + Sync + Unpin + 'static) -> Self {
        Self { socket: Box::new(socket), buffer: BytesMut::new(), check_rights: Box::new(|| Ok(())) }
    }

    pub fn guarded_by(self, check_rights: impl Fn() -> Result<()> + Send + Sync + 'static) -> Self {
        Self { check_rights: Box::new(check_rights), ..self }
    }

    /// Sends encoded rows a few at a time, and none once the client has lost its rights. One batch may be huge.
    pub async fn send_rows(&mut self, mut messages: BytesMut) -> Result<()> {
        while !messages.is_empty() {
            (self.check_rights)()?;
            let mut end = if messages.len() <= WRITE_BYTES { messages.len() } else { 0 };
            while end < messages.len().min(WRITE_BYTES) {
                end += 1 + (&messages[end + 1..]).get_u32() as usize;
            }
            self.send_encoded(messages.split_to(end));
            self.flush_if_full().await?;
        }
        Ok(())
    }

    pub fn send(&mut self, message: impl Message) -> Result<()> {
        message.encode(&mut self.buffer).map_err(|error| Error::limit(error).fatal())
    }

    /// Queues messages that are encoded already.
    pub fn send_encoded(&mut self, messages: BytesMut) {
        self.buffer.unsplit(messages);
    }

    pub fn complete(&mut self, tag: impl Into<String>) -> Result<()> {
        self.send(CommandComplete::new(tag.into()))
    }

    pub fn notice(&mut self, severity: &str, state: &str, message: &str) -> Result<()> {
        self.send(NoticeResponse::new(fields(severity, state, message)))
    }

    pub fn error(&mut self, error: &Error) -> Result<()> {
        let severity = if error.is_fatal { "FATAL" } else { "ERROR" };
        self.send(ErrorResponse::new(fields(severity, error.state, &error.message)))
    }

    /// Says why the connection ends, if the client still listens.
    pub async fn close(mut self, error: Error) {
        const PATIENCE: Duration = Duration::from_secs(1);
        tracing::debug!(error = error.message, "a PostgreSQL connection ended");
        if self.error(&error.fatal()).is_ok() {
            _ = tokio::time::timeout(PATIENCE, self.flush()).await;
        }
    }

    pub async fn flush_if_full(&mut self) -> Result<()> {
        if self.buffer.len() < BUFFER_BYTES { Ok(()) } else { self.flush().await }
    }

    pub async fn flush(&mut self) -> Result<()> {
        while !self.buffer.is_empty() {
            patiently(self.socket.write_all_buf(&mut (&mut self.buffer).take(WRITE_BYTES))).await?;
        }
        // An idle connection must not keep the memory of its largest answer.
        self.buffer = BytesMut::new();
        patiently(self.socket.flush()).await
    }
}

async fn patiently(write: impl Future<Output = std::io::Result<()>>) -> Result<()> {
    Ok(tokio::time::timeout(WRITE_PATIENCE, write).await.map_err(std::io::Error::from)??)
}

/// NUL ends a string in this protocol, and PostgreSQL's text cannot hold one.
pub fn without_nul(text: &str) -> String {
    text.replace('\0', "\u{fffd}")
}

fn fields(severity: &str, state: &str, message: &str) -> Vec<(u8, String)> {
    /// A message may quote a statement of any length.
    const MAX_BYTES: usize = 4000;
    let message = without_nul(&message[..message.floor_char_boundary(MAX_BYTES)]);
    vec![(b'S', severity.into()), (b'V', severity.into()), (b'C', state.into()), (b'M', message)]
}

#[cfg(test)]
mod tests {
    use super::*;
    use admission::Budget;
    use futures::FutureExt;

    fn query(bytes: usize) -> Vec<u8> {
        [&b"Q"[..], &(bytes as u32 + 4).to_be_bytes(), &vec![b'a'; bytes - 1], &[0]].concat()
    }

    #[tokio::test]
    async fn a_long_message_is_charged_from_its_first_bytes_and_leaves_nothing_behind() {
        let (owner, (mut client, socket)) = (Budget::new("memory", 3 << 20).account("ann"), tokio::io::duplex(4 << 20));
        let (mut reader, long) = (Reader::new(socket).charged_to(owner.clone()), query(2 << 20));
        client.write_all(&long[..100]).await.unwrap();
        assert!(reader.next(MAX_MESSAGE_BYTES).now_or_never().is_none());
        assert_eq!(owner.used(), 2 << 20);

        client.write_all(&[&long[100..], &query(10)[..3]].concat()).await.unwrap();
        let mut frame = reader.next(MAX_MESSAGE_BYTES).await.ok().unwrap();
        assert!(matches!(frame.decode(), Ok(Request::Query(sql)) if sql.len() == (2 << 20) - 1));
        assert_eq!(owner.used(), 2 << 20);
        drop(frame);
        assert_eq!(owner.used(), 0);
        assert!(!reader.buffer.try_reclaim(1 << 20), "it still has the long message's memory");
        client.write_all(&query(10)[3..]).await.unwrap();
        let short = reader.next(MAX_MESSAGE_BYTES).await.and_then(|mut frame| frame.decode());
        assert!(matches!(short, Ok(Request::Query(sql)) if sql.len() == 9));
    }

    #[tokio::test]
    async fn a_long_message_that_does_not_fit_is_refused_unkept_and_the_next_is_read() {
        let (owner, messages) = (Budget::new("memory", 1 << 20).account("ann"), [query(2 << 20), query(10)].concat());
        let mut reader = Reader::new(std::io::Cursor::new(messages)).charged_to(owner);
        let mut next = async || reader.next(MAX_MESSAGE_BYTES).await.and_then(|mut frame| frame.decode());
        assert!(matches!(next().await, Err(Error { state: "57P03", is_fatal: false, .. })));
        assert!(matches!(next().await, Ok(Request::Query(sql)) if sql.len() == 9));
        assert!(!reader.buffer.try_reclaim(1 << 20));
    }
}

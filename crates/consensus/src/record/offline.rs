//! The record as `restore` uses it, with no cluster running.

use super::{CUT_SHORT, Entry, Header, RecordLog, apply, closing, refused};
use archive::{Archive, Error, Position, Result};
use ledger::{Generation, Genesis, Mark, State};
use std::collections::BTreeSet;

/// All that a cluster has acknowledged, from its archive alone.
pub struct Record {
    /// Its W is the highest that the cluster can have shown.
    pub state: State,
    pub position: Position,
    /// The cluster that wrote it, and those for which a restore has stopped that one.
    writers: BTreeSet<String>,
    overrules: u64,
}

impl Record {
    /// `None` if the archive has no entry yet. A record that is damaged, or has a hole, is an error.
    pub async fn read(archive: &Archive) -> Result<Option<Self>> {
        let log = RecordLog::new(archive);
        let number @ 1.. = log.0.last_number().await? else { return Ok(None) };
        let Entry { position, header, .. } = log.get(number).await?.ok_or(Error::Lacks { number })?;
        let state = log.replay(&header, None).await?;
        let closing = Vec::from_iter(closing(&state, header.end));
        let state = apply(state.into(), closing).await?;
        let mut writers = BTreeSet::from([header.cluster]);
        for earlier in state.record.head.number..number {
            writers.extend(log.get_sound(earlier).await?.map(|entry| entry.header.cluster));
        }
        Ok(Some(Self { state, position, writers, overrules: header.overrules }))
    }

    /// Whether `archive` has the last entry that `state` knows to be recorded, and the snapshot that this names.
    ///
    /// `None` while the record has yet to start anew after damage. It takes two requests, and reads no other entry.
    pub async fn has_end_of(archive: &Archive, state: &State) -> Result<Option<bool>> {
        let entry = RecordLog::new(archive).get_sound(state.record.head.number).await?;
        match entry.map(|entry| entry.header).filter(|header| header.end == state.record.head) {
            None => Ok(Some(false)),
            Some(header) if state.last_mend() > Some(header.snapshot.at.revision) => Ok(None),
            Some(header) => archive.has(&header.snapshot.name()).await.map(Some),
        }
    }

    /// Whether an operator has [accepted it](Self::note_cut_short) as an older copy, and no cluster has run on it since.
    pub async fn is_cut_short(&self, archive: &Archive) -> Result<bool> {
        let noted = RecordLog::new(archive).text_of(CUT_SHORT).await?.and_then(|last| last.parse().ok());
        // The entries that stop a cluster add nothing to its state.
        Ok(noted.is_some_and(|last| (self.state.record.head.number..=self.position.number).contains(&last)))
    }

    /// The number of the last entry in `archive`, sound or not, or 0.
    pub async fn length(archive: &Archive) -> Result<u64> {
        RecordLog::new(archive).0.last_number().await
    }

    /// Whether the record in `other` ends in an entry that the one in `archive` has not reached, or has another in place of.
    pub async fn lacks_part_of(archive: &Archive, other: &Archive) -> Result<bool> {
        let log = RecordLog::new(archive);
        let (own, other) = (log.end().await?, RecordLog::new(other).end().await?);
        let mark = other.entry.map(|entry| entry.header.end).unwrap_or_default();
        Ok(other.last > own.last || log.reading(&own, mark).await?.contradicts)
    }

    /// Stops the cluster that writes the record, for good, with an entry of `cluster` that adds nothing.
    ///
    /// A busy cluster appends again before a large record can be read, so this comes first.
    pub async fn stop(archive: &Archive, cluster: &str) -> Result<()> {
        // One that is nearer to the archive would win every race for the next entry.
        Self::claim(archive, cluster).await?;
        let log = RecordLog::new(archive);
        while let number @ 1.. = log.0.last_number().await? {
            let Entry { position, header: last, .. } = log.get(number).await?.ok_or(Error::Lacks { number })?;
            let generation = Generation { number: last.generation.number + 1, id: rand::random() };
            let (after, end) = (last.end.revision, Mark { number: number + 1, ..last.end });
            let header = Header { cluster: cluster.into(), generation, after, end, ..last };
            if log.append(position, &header, &[]).await?.is_some() {
                break;
            }
        }
        Self::claim(archive, cluster).await
    }

    /// Keeps earlier clusters than `cluster` from running on `archive`, and leaves its record as it is.
    pub async fn claim(archive: &Archive, cluster: &str) -> Result<()> {
        RecordLog::new(archive).set_owner(cluster).await?;
        // Members that rest would not look at the record for up to a minute.
        archive.begin_roll_call().await
    }

    /// Lets only `cluster` begin a record in an archive that has none.
    pub async fn reserve(archive: &Archive, cluster: &str) -> Result<()> {
        archive.put(super::MADE_FOR, cluster.to_owned().into()).await
    }

    /// Notes that a lost copy may have had later entries. The members that start on it then give those up.
    pub async fn note_cut_short(archive: &Archive) -> Result<()> {
        archive.put(CUT_SHORT, Self::length(archive).await?.to_string().into()).await
    }

    /// Whether `restore` has given `archive` to another cluster. That of 0.5.0 named no owner, and left only its entries.
    pub async fn is_taken_from(archive: &Archive, cluster: &str) -> Result<bool> {
        let log = RecordLog::new(archive);
        let last_writer = log.end().await?.entry.map(|entry| entry.header.cluster);
        Ok(log.owner().await?.or(last_writer).is_some_and(|owner| owner != cluster))
    }

    /// The same state as the start of a rehearsal's record, which [`Self::take_over`] then writes in an empty archive.
    pub fn for_rehearsal(self) -> Self {
        Self { state: self.state.for_rehearsal(), position: Position::START, overrules: 0, ..self }
    }

    /// Hands the record to the new cluster `cluster`, whose founders start from `genesis`. The old one stops for good.
    ///
    /// False if the old one has appended meanwhile. Read the record again then.
    pub async fn take_over(&self, archive: &Archive, cluster: &str, genesis: Genesis) -> Result<bool> {
        let (log, number) = (RecordLog::new(archive), self.position.number + 1);
        let state = self.state.successor(rand::random(), number, genesis);
        let mut state = state.map_err(|refusal| refused(format!("cannot be taken over: {refusal}")))?;
        // A restore that was cut short may have left its name as the owner's.
        let earlier = self.writers.iter().cloned().chain(log.owner().await?);
        state.predecessors.extend(earlier.filter(|writer| writer != cluster));
        let header = Header {
            cluster: cluster.into(),
            generation: state.record.generation,
            overrules: self.overrules,
            voters: Default::default(),
            members: Vec::new(),
            after: state.revision,
            end: state.record.head,
            snapshot: log.save(number, state).await?,
        };
        match log.append(self.position, &header, &[]).await? {
            Some(_) => log.set_owner(cluster).await.map(|()| true),
            None => Ok(false),
        }
    }
}

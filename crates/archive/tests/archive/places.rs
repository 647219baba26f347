//! The places that keep an archive, and ways to change them behind its back.

use anyhow::Result;
use archive::{Archive, Fault, Key, Location, Memory};
use harness::minio::{self, BUCKET, Link, Minio, Proxy};
use harness::process::Family;
use object_store::ObjectStoreExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use std::fs;
use std::net::SocketAddr;
use tempfile::TempDir;

pub const KEY: Key = Key([7; 32]);

/// Each has an established archive.
pub enum Place {
    Memory(Memory),
    Folder(TempDir),
    Bucket { proxy: Proxy, raw: AmazonS3, _server: Box<Minio>, _dir: TempDir },
}

pub fn settings(address: SocketAddr) -> AmazonS3Builder {
    let set = |settings: AmazonS3Builder, (name, value): (&str, String)| {
        settings.with_config(name.to_lowercase().parse().unwrap(), value)
    };
    minio::environment(address).into_iter().fold(AmazonS3Builder::new(), set)
}

impl Place {
    pub async fn memory() -> Result<Self> {
        Self::Memory(Memory::with_key(KEY)).established().await
    }

    pub async fn folder() -> Result<Self> {
        Self::Folder(tempfile::tempdir()?).established().await
    }

    pub async fn bucket() -> Result<Self> {
        let dir = tempfile::tempdir()?;
        let server = Minio::start(&Family::new()?, dir.path()).await?;
        let (proxy, raw) = (Proxy::start(server.address).await?, settings(server.address).with_bucket_name(BUCKET));
        Self::Bucket { proxy, raw: raw.build()?, _server: Box::new(server), _dir: dir }.established().await
    }

    async fn established(self) -> Result<Self> {
        self.open().establish().await?;
        Ok(self)
    }

    pub fn open(&self) -> Archive {
        self.open_with(KEY)
    }

    pub fn open_with(&self, key: Key) -> Archive {
        match self {
            Self::Memory(memory) => memory.archive_with(key),
            Self::Folder(dir) => Archive::open(&Location::Folder(dir.path().join("a/b")), key).unwrap(),
            Self::Bucket { proxy, .. } => {
                let location = format!("s3://{BUCKET}/a/b").parse().unwrap();
                Archive::open_with(&location, key, settings(proxy.address)).unwrap()
            }
        }
    }

    /// An object's bytes as they are stored.
    pub async fn raw(&self, name: &str) -> Result<Vec<u8>> {
        Ok(match self {
            Self::Memory(memory) => memory.raw(name).to_vec(),
            Self::Folder(dir) => fs::read(dir.path().join("a/b").join(name))?,
            Self::Bucket { raw, .. } => raw.get(&format!("a/b/{name}").into()).await?.bytes().await?.to_vec(),
        })
    }

    pub async fn replace(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        match self {
            Self::Memory(memory) => memory.replace(name, bytes.into()),
            Self::Folder(dir) => fs::write(dir.path().join("a/b").join(name), bytes)?,
            Self::Bucket { raw, .. } => drop(raw.put(&format!("a/b/{name}").into(), bytes.into()).await?),
        }
        Ok(())
    }

    pub async fn remove(&self, name: &str) -> Result<()> {
        match self {
            Self::Memory(memory) => memory.remove(name),
            Self::Folder(dir) => fs::remove_file(dir.path().join("a/b").join(name))?,
            Self::Bucket { raw, .. } => raw.delete(&format!("a/b/{name}").into()).await?,
        }
        Ok(())
    }

    /// A folder is left as an empty mount point.
    pub fn set_gone(&self, is_gone: bool) -> Result<()> {
        match self {
            Self::Memory(memory) => memory.set(if is_gone { Fault::Gone } else { Fault::None }),
            Self::Bucket { proxy, .. } => proxy.set(if is_gone { Link::Cut } else { Link::SOUND }),
            Self::Folder(dir) => {
                let (mounted, away) = (dir.path().join("a/b"), dir.path().join("away"));
                if is_gone {
                    fs::rename(&mounted, away)?;
                    fs::create_dir(mounted)?;
                } else {
                    // This fails if anything was written there.
                    fs::remove_dir(&mounted)?;
                    fs::rename(away, mounted)?;
                }
            }
        }
        Ok(())
    }
}

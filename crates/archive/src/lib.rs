//! What a cluster keeps outside its own disks, in a bucket or a shared folder.

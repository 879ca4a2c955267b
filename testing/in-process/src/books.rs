//! A stored book, with the seeds of all servers that hold it.

use gridlock_protocol::{BookHeader, Deposit, Digest, Publication, ServerId, ShareTree, StatementBundle};
use gridlock_sharing::{HeldSeeds, Seeds};

#[derive(Clone)]
pub struct Stored {
    deposit: Deposit,
    seeds: Vec<HeldSeeds>,
}

impl Stored {
    pub fn new(deposit: Deposit) -> Self {
        Self { deposit, seeds: Vec::new() }
    }

    pub fn add_holder(&mut self, seeds: HeldSeeds) {
        self.seeds.retain(|held| held.server() != seeds.server());
        self.seeds.push(seeds);
    }

    pub fn holders(&self) -> usize {
        self.seeds.len()
    }

    pub fn header(&self) -> &BookHeader {
        &self.deposit.signed.header
    }

    pub fn deposit_at(&self, server: ServerId) -> Deposit {
        Deposit { seeds: self.all_seeds().held_by(server), ..self.deposit.clone() }
    }

    pub fn all_seeds(&self) -> Seeds {
        Seeds::collect(|pair| self.seeds.iter().find_map(|held| held.get(pair)).cloned()).unwrap()
    }

    /// Its slots and its backup.
    pub fn unseal(&self) -> (Vec<u8>, Vec<u8>) {
        self.deposit.body.unseal(&self.all_seeds())
    }

    /// What `server` attests of a statement of this book.
    pub fn root_of_shares(&self, server: ServerId, bundle: &StatementBundle) -> Digest {
        let publication = &bundle.certificate.message;
        let seeds = self.all_seeds().held_by(server);
        let blob = &self.deposit.body.blob;
        let mut sealed = bundle.slice.sealed.clone();
        bundle
            .release
            .unseal(&Publication::release_label(&publication.attempt, bundle.slice.firm), &mut sealed);
        let mut share = [(); 3].map(|()| vec![0; blob.len() + sealed.len()]);
        seeds.add_share(&BookHeader::blob_label(), blob, share.each_mut().map(|it| &mut it[..blob.len()]));
        let label = Publication::statement_label(&publication.attempt);
        seeds.add_share(&label, &sealed, share.each_mut().map(|it| &mut it[blob.len()..]));
        let planes = share.each_ref().map(Vec::as_slice);
        ShareTree::new(publication, bundle.slice.book, self.header().shape, &seeds, planes).root()
    }
}

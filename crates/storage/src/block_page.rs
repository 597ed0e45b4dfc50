//! The encoding of a sealed page of blocks. It omits each vote that the previous block implies, since the vote's
//! block hash does not compress. That is a quarter of an empty block.

use wildgate_types::{Block, VoteData, encode_value};

/// An omitted vote is all zeros. No real one is, because it has a block's hash.
pub fn encode_page(blocks: &[Block]) -> Vec<u8> {
    let mut page = blocks.to_vec();
    for (parent, block) in blocks.iter().zip(page.iter_mut().skip(1)) {
        if block.parent_certificate.vote == parent.build_vote_data() {
            block.parent_certificate.vote = VoteData::default();
        }
    }
    encode_value(&page)
}

/// `page` is the Borsh decoding of the result of [`encode_page`].
pub fn restore_votes(mut page: Vec<Block>) -> Vec<Block> {
    for index in 1..page.len() {
        if page[index].parent_certificate.vote == VoteData::default() {
            page[index].parent_certificate.vote = page[index - 1].build_vote_data();
        }
    }
    page
}

#[cfg(test)]
mod tests {
    use wildgate_types::*;

    use super::*;

    #[test]
    fn a_page_has_only_the_votes_that_no_previous_block_implies() {
        let genesis = generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 1);
        let mut parent_certificate =
            QuorumCertificate::create_genesis(&Committee::new(genesis).unwrap()).into_inner();
        let build_block = |step| {
            let block = Block {
                rank: Rank { step, ..Rank::default() },
                proposer: ValidatorIndex(0),
                proposer_time_ms: 0,
                first_position: Position(0),
                parent_certificate: parent_certificate.clone(),
                beacon_entries: Vec::new(),
                batches: Vec::new(),
            };
            parent_certificate.vote = block.build_vote_data();
            parent_certificate.vote.rank.step += u32::from(step == 3);
            block
        };
        let blocks: Vec<_> = (1..=5).map(build_block).collect();
        let page: Vec<Block> = borsh::from_slice(&encode_page(&blocks)).unwrap();
        let has_vote = |block: &Block| block.parent_certificate.vote != VoteData::default();
        assert_eq!(page.iter().map(has_vote).collect::<Vec<_>>(), [true, false, false, true, false]);
        assert_eq!(restore_votes(page), blocks);
    }
}

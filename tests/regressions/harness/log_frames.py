"""The frames of a `chain.log`, as `docs/storage.md` specifies them."""

import itertools
import struct

FILE_HEADER_BYTES, FRAME_HEADER_BYTES = 52, 14
BLOCK_KIND, DATA_KIND, VOTING_STATE_KIND = 1, 2, 3
FIRST_POSITION_OFFSET = FRAME_HEADER_BYTES + 26


def list_frame_offsets(content):
    """The offset of each frame, and then the end of the last."""
    offsets = [offset := FILE_HEADER_BYTES]
    while offset + FRAME_HEADER_BYTES <= len(content) and content[offset]:
        offset += FRAME_HEADER_BYTES + struct.unpack_from("<I", content, offset + 2)[0]
        offsets.append(offset)
    return offsets


def find_end_offset(content):
    return list_frame_offsets(content)[-1]


def find_commit_vote_end(content, record_count):
    """The end of the vote that commits `record_count` records, or that of `content` if it has none.

    That vote is for the first later block with the view of its parent.
    """
    has_block, view = False, None
    for start, end in itertools.pairwise(list_frame_offsets(content)):
        if content[start] == BLOCK_KIND:
            parent_view, view = view, struct.unpack_from("<QI", content, start + FRAME_HEADER_BYTES)
            (first_position,) = struct.unpack_from("<Q", content, start + FIRST_POSITION_OFFSET)
            has_block |= first_position == record_count and view == parent_view
        elif has_block and content[start] == VOTING_STATE_KIND:
            return end
    return len(content)

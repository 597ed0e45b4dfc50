"""The frames of a `chain.log`, as `crates/storage/README.md` specifies them."""

import itertools
import struct

FILE_HEADER_BYTES, FRAME_HEADER_BYTES = 52, 14
BLOCK_KIND, DATA_KIND, VOTING_STATE_KIND, COMMIT_KIND = 1, 2, 3, 4
FIRST_POSITION_OFFSET = FRAME_HEADER_BYTES + 26
DIGEST_BYTES, RANK_BYTES, VOTE_DATA_BYTES, SIGNATURE_BYTES = 32, 16, 100, 48


def list_frame_offsets(content):
    """The offset of each frame, and then the end of the last."""
    offsets = [offset := FILE_HEADER_BYTES]
    while offset + FRAME_HEADER_BYTES <= len(content) and content[offset]:
        offset += FRAME_HEADER_BYTES + struct.unpack_from("<I", content, offset + 2)[0]
        offsets.append(offset)
    return offsets


def find_end_offset(content):
    return list_frame_offsets(content)[-1]


def list_data_heights(content):
    """The height in each complete frame of shards or payloads."""
    frames = itertools.pairwise(list_frame_offsets(content))
    starts = [start for start, end in frames if content[start] == DATA_KIND and end <= len(content)]
    return [struct.unpack_from("<Q", content, start + FRAME_HEADER_BYTES)[0] for start in starts]


def find_commit_vote_end(content, record_count):
    """The end of the vote that commits `record_count` records, or that of `content` if it has none.

    That vote is for the first later block with the view of its parent. A validator that lagged has that block
    without a vote, and the result is then the start of the first frame that can hold its certificate.
    """
    has_block, view = False, None
    for start, end in itertools.pairwise(list_frame_offsets(content)):
        if has_block and content[start] in (BLOCK_KIND, COMMIT_KIND):
            return start
        if content[start] == BLOCK_KIND:
            parent_view, view = view, struct.unpack_from("<QI", content, start + FRAME_HEADER_BYTES)
            (first_position,) = struct.unpack_from("<Q", content, start + FIRST_POSITION_OFFSET)
            has_block |= first_position == record_count and view == parent_view
        elif has_block and content[start] == VOTING_STATE_KIND:
            return end
    return len(content)


def find_timeout_epoch(content):
    """The highest epoch of a timeout certificate in a voting state, or 0."""
    epochs = [0]
    for start, end in itertools.pairwise(list_frame_offsets(content)):
        if content[start] == VOTING_STATE_KIND and end <= len(content):
            offset = start + FRAME_HEADER_BYTES + RANK_BYTES + 1
            if content[offset - 1]:
                (bitmap_bytes,) = struct.unpack_from("<I", content, offset + VOTE_DATA_BYTES)
                offset += VOTE_DATA_BYTES + 4 + bitmap_bytes + SIGNATURE_BYTES
            if content[offset]:
                epochs += struct.unpack_from("<Q", content, offset + 1)
    return max(epochs)


def find_committed_height(content: bytes) -> int:
    """The highest height with a commit, or 0. A commit without a certificate has that of the latest block."""
    child_height, parent_certificate_offset = 1, 0
    for start, end in itertools.pairwise(list_frame_offsets(content)):
        if content[start] == BLOCK_KIND:
            parent_certificate_offset = start + FIRST_POSITION_OFFSET + 8
        elif content[start] == COMMIT_KIND and end <= len(content):
            body_offset = start + FRAME_HEADER_BYTES
            offset = body_offset + 1 if content[body_offset] else parent_certificate_offset
            (child_height,) = struct.unpack_from("<Q", content, offset + DIGEST_BYTES)
    return child_height - 1


def has_sealed_segment(log_path) -> bool:
    """Segment files can exist earlier. The log has version 2 once it refers to them in place of its own frames."""
    with log_path.open("rb") as file:
        return int.from_bytes(file.read(12)[8:], "little") == 2

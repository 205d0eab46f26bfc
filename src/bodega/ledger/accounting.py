"""Applies members' statements to the ledger, and answers the requests about them."""

from typing import Any, TypeAlias

from bodega.ledger.commands import StatementCommand, encode_command
from bodega.ledger.live_state import LiveState
from bodega.ledger.statements import DatedStatement, MemberStatements, add_statement, create_account
from bodega.protocol.errors import InputError
from bodega.protocol.identity import Peer
from bodega.protocol.records.statement_messages import GetAccounts, RunAccounts, StateCounts
from bodega.raft.interface import Leadership
from bodega.transport.service import ServiceContext

AccountingRequest: TypeAlias = StateCounts | GetAccounts


def apply_statement(live: LiveState, command: StatementCommand) -> None:
    number, statements = command.member_number, MemberStatements()
    if command.statement is not None:
        statements = add_statement(
            live.statements.get(number, statements),
            DatedStatement(command.unix_time, command.statement),
            live.members[number].record_count if number in live.members else 0,
        )
    live.statements[number] = statements


async def handle_accounting_request(
    context: ServiceContext, live: LiveState, leadership: Leadership, peer: Peer, request: AccountingRequest
) -> Any:
    if isinstance(request, GetAccounts):
        await leadership.confirm_leadership()
        accounts = {
            number: create_account(live.members.get(number), live.statements.get(number))
            for number in live.members.keys() | live.statements.keys()
        }
        token_count = live.accepted_work if live.weighting.stated_work else None
        return RunAccounts(accounts, live.update_count, token_count, live.is_finished)
    context.runtime.network.check_certificate(request.certificate, peer)
    if (statement := request.statement) and not (
        statement.duplicate_record_count
        <= statement.done_record_count
        <= statement.offered_record_count - statement.excluded_record_count
        <= statement.offered_record_count
        <= 2**32
    ):
        raise InputError("the counts of a statement must add up to at most offered_record_count and 2**32")
    command = StatementCommand(peer.member_number, int(context.runtime.get_unix_time()), statement)
    return await leadership.propose_command(encode_command(command))

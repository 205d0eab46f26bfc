"""Members present their tickets at the stores' own addresses, instead of at a gateway, which relays.

    python -m experiments.direct_bulk_connections --members 32 --processes 2

It runs benchmarks/model_downloads.py with that change. It saves the relay's CPU time, but members must then
reach every store's port. journal/bulk-connections.md has the figures.
"""

from benchmarks import model_downloads
from bodega.transport.member_router import MemberRouter
from bodega.transport.router import Router

MemberRouter.get_first_hop = Router.get_first_hop

if __name__ == "__main__":
    model_downloads.main()

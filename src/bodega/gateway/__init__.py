"""The stateless role that stands between members and the other servers."""

# Cash through a fund

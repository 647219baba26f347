//! Gets definitions' excerpts: from their stored sums as far as those go, and directly from their wallets elsewhere.

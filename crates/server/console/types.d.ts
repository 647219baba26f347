// The replies that the console reads. Amounts are decimal strings, and never become numbers.

type Child = Node | string | null | undefined | false;
type Params = Record<string, string | number | boolean | null | undefined>;

/** Fills `main`, and stops its work when `signal` aborts. */
type Page = (main: HTMLElement, params: URLSearchParams, signal: AbortSignal) => void;

/** What every tab of the page of a fund or an address is asked. */
type Question = {
  fund?: string;
  wallet?: string;
  at?: string;
  so_far?: boolean;
  after?: string;
  period?: string;
  every?: string;
  token?: string;
  token_id?: string;
  provisional?: boolean;
};
type Tab = (panel: HTMLElement, question: Question, signal: AbortSignal) => void;

interface Window {
  showOpenFilePicker?: () => Promise<FileSystemFileHandle[]>;
}

interface Column<Row> {
  title: string;
  cell: (row: Row) => Child;
  numeric?: boolean;
}

interface Me {
  name: string;
  role: string;
  funds: string[] | null;
  expires?: string;
}

interface Stamp {
  certified: boolean;
  final: boolean;
  block: number | null;
  block_hash: string | null;
  time: string | null;
  funds_version: number;
  tokens_version: number;
  funds_digest: string;
  tokens_digest: string;
  decoder_digest: string;
  decoder_version: number;
  chain_id: number;
  lacks_native_coin?: boolean;
  unknown_chain?: boolean;
  /** In the node's words. */
  warnings?: string[];
}

interface Watermark {
  block: number | null;
  block_hash: string | null;
  time: string | null;
  events: number;
  root: string | null;
  settled_tip: number | null;
  disputed_from?: number;
}

interface ClusterNode {
  name: string;
  address: string;
  zone: string | null;
  roles: string[];
  up: boolean;
  writable: boolean;
  draining: boolean;
  voter: boolean | null;
  files: number;
  bytes: number;
  problems: string[];
}

interface Lease {
  epoch: number;
  holder: string;
  task: string;
  from: number | null;
  to: number | null;
}

interface Status {
  node: string;
  leader: string | null;
  tip_owner: string | null;
  stalled: string | null;
  watermark: Watermark | null;
  lag_blocks: number | null;
  provisional_tip: number | null;
  under_replicated: number;
  gaps: number;
  lost_blocks: number;
  first_lost_block: number | null;
  segments: number;
  stored_events: number;
  stored_bytes: number;
  ranges_left: number;
  fenced_commits: number;
  next_decoder: { version: number; decoded_to: number } | null;
  problems: string[];
  nodes: ClusterNode[];
  leases: Lease[];
}

type BlockState = "certified" | "stored" | "leased" | "waiting" | "missing" | "provisional";
type Cell = { first: number; last: number; state: BlockState };
type Fork = { block: number; depth: number; events: number; head_hash: string; head_time: number };

interface ChainMap {
  totals: Partial<Record<BlockState, number>>;
  whole: Cell[];
  tip: Cell[];
  forks: Fork[];
}

interface Gap {
  block: number;
  last_block: number;
  tx_index: number | null;
  event_index: number | null;
  kind: "missing" | "duplicate" | "unexpected" | "altered";
  block_hash: string | null;
  note: string | null;
}

type Token = {
  token: string;
  token_id?: string;
  moved_id?: string;
  symbol?: string;
  decimals?: number;
  rule?: string;
  undecoded?: boolean;
  unexplained?: boolean;
  /** Of a row: it has a balance that no token can have. */
  negative?: boolean;
};
type Answer = Stamp & Record<"undecoded" | "unexplained", { wallet_events: number; tokens: number }>;
/** A row of one interval. */
type Dated = { as_of?: string; from_block?: number; block?: number };
type Holding = Token & Dated & { amount: string };
type Holdings = Answer & { holdings: Holding[]; next?: string | null };
type Point = { block: number; time: number; amount: string };

type LineField = "opening" | "in" | "out" | "joined" | "left" | "closing" | "internal";
type Line = Token & Dated & Record<LineField, string>;

interface Movement extends Token {
  movement_id: string;
  block: number;
  time: string;
  tx_index: number | null;
  event_index: number | null;
  tx_hash: string | null;
  kind: "in" | "out" | "internal" | "joined" | "left";
  sender: string | null;
  recipient: string | null;
  amount: string;
  balance: string;
  wallets?: string[];
  wallet_count?: number;
}

interface UnexplainedEvent {
  block: number;
  tx_index: number;
  event_index: number;
  tx_hash: string;
  token: string;
  topics: string[];
  data: string;
}

interface Assessed {
  class?: string;
  value?: string;
}

interface Total {
  class: string;
  count: number;
  without_price: number;
  net_value: string;
  gross_value: string;
}

type Materiality = { policy: { threshold?: string }; compared_value?: string; totals: Total[] };
type BreakKind = "unrecorded" | "not_on_chain" | "duplicate" | "wrong_amount" | "wrong_period";
type Sides = Token & Record<"fund" | "books" | "chain" | "difference", string> & { token_id?: string; wallet?: string };
type Bridge = Sides & Record<BreakKind | "rounding", string> & { first_divergent_block?: number };

interface Unmatched extends Sides, Assessed {
  kind: BreakKind;
  lines: number[];
  date?: string;
  tx_hash?: string;
  block?: number;
  time?: string;
  movement?: string;
  duplicate_of?: number;
  without_hash?: boolean;
  wallet_not_owned?: boolean;
  candidates?: { count: number; lines: number[]; tx_hashes: string[] };
}

interface Break extends Token, Assessed {
  fund: string;
  kind: "differs" | "only_in_books" | "only_on_chain" | "wallet_not_owned";
  wallet?: string;
  books: string;
  chain: string;
  difference: string;
}

interface SavedRun {
  register: string;
  compared: "balances" | "transactions";
  block: number;
  periods: string[];
  saved_by: string;
  saved_at: string;
}

type Saved = SavedRun &
  Record<"added" | "reopened" | "cleared" | "set_aside", number> & {
    material_in_aggregate?: boolean;
    warnings: string[];
  };

type BreakState = "open" | "explained" | "approved" | "set_aside" | "superseded" | "cleared";

type Register = Record<BreakState, number> & { register: string; last_run: SavedRun };

interface Attachment {
  name: string;
  bytes: number;
  sha256: string;
}

/** A break of a register. */
interface KeptBreak extends Omit<Break, "kind"> {
  id: string;
  register: string;
  run_block: number;
  period: string | null;
  kind: string;
  date?: string;
  tx_hash?: string;
  state: BreakState;
  /** Why it is set aside. */
  reason?: string;
  /** The register whose run its period's package has instead. */
  superseded_by?: string;
  disputed?: boolean;
  version: number;
  note: string | null;
  events: string[];
  files: Attachment[];
  explained_by: string | null;
  explained_at: string | null;
  approved_by: string | null;
  approved_at: string | null;
}

type BreakStep = KeptBreak & { step: string; by: string; time: string };
type ShownBreak = KeptBreak & {
  history: BreakStep[];
  periods: { period: string; state: BreakState }[];
  warnings: string[];
};

interface Diagnosis {
  event: string | null;
  topic0: string | null;
  cause:
    | "needs_rule"
    | "earlier_version"
    | "conflicting_rule"
    | "malformed"
    | "other_standard"
    | "own_event"
    | "two_standards";
  rule: string | null;
  events: number;
}

type EventGroup = Diagnosis & { contracts: number };
type ContractGroup = Diagnosis & { token: string; symbol: string | null; first_block: number; last_block: number };

interface Period extends Pick<Stamp, "funds_version" | "tokens_version" | "decoder_version"> {
  name: string;
  after: string | null;
  at: string;
  zone: string | null;
  from_block: number;
  block: number;
  time: string;
  closed_by: string;
  closed_at: string;
}

type Restatement = Token &
  Record<"fund" | "figure" | "closed" | "restated" | "difference", string> & {
    closed_decimals?: number;
    whole_difference?: string;
  };
type Correction = Record<"fund" | "wallet" | "token", string | null> & Record<"was" | "now", string>;

interface SharedWallet {
  wallet: string;
  funds: string[];
  other_funds: number;
}

type Reconciled<Row> = Answer & {
  agrees: boolean;
  funds: number;
  matched: number;
  breaks: Row[];
  set_aside?: Row[];
  materiality?: Materiality;
  named_wallets?: { funds: string[]; summed?: boolean };
  not_in_books: string[];
  saved?: Saved;
  shared_wallets: SharedWallet[];
};
type Reconciliation = Reconciled<Break>;
type Matched = Reconciled<Unmatched> & {
  zone: string;
  bridges: Bridge[];
  marked_tokens: Record<string, Pick<Token, "undecoded" | "unexplained">>;
} & Record<"from_block" | "until_block" | "window_days" | "without_hash" | "outside_period" | "need_no_row", number>;

/** A reconciliation, with what was sent for it. */
interface Compared<Reply> {
  answer: Reply;
  headers: Headers;
  params: Params;
  /** All the parameters of its request. */
  sent: Params;
  provisional: boolean;
  files: Record<string, File>;
  body: BodyInit;
}

interface Comparison<Reply> {
  title: string;
  call: string;
  hasPeriod: boolean;
  help: string;
  draw: (compared: Compared<Reply>, signal: AbortSignal) => HTMLElement;
}

type SqlAnswer = Stamp & { ending: Stamp; columns: string[]; types: string[]; rows: unknown[][] };

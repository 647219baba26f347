# Every change in the console goes through one control

In 0.7.0 a double click could approve a break or close a period, and a run could be saved with no press at all. Each page had decided for itself what needs a question, and a question's button was an ordinary one.

## The rule

`confirmation.js` draws a question with what will be done, and to which version. Its button acts once, and only on a press that meets all of these:

| The press | Stops |
|---|---|
| Began at least 0.6 s after the button was first drawn, by the event's own time | A double click on whatever stood there before, also in a tab that is busy |
| Follows no earlier press on it by less than that, while it is grey | Impatient clicking |
| Is the first click of a series | A slow double click |
| Is no repeat of a held key, and comes from no script | A held Enter, and the console's own waits |

All that will be sent is read when the question is drawn, so *Try again* repeats what was confirmed. The page takes no input while the request is under way, and the rest of a double click is dropped. Otherwise that could dismiss a token that is shown only once.

Changes of rights go through it too. They can be changed back, but what was read under them cannot be, and a rule with no exceptions is easier to keep. A short-lived password and *Log out* do not ask.

## What was set aside

- **A question before the comparison, with the register's name in the same form.** Nobody could then see what they were saving, and the form's waits would still hold a name. So saving is a second step, which compares the books again at the same block and versions.
- **Only naming the question's versions in a close.** That does what the question said, but a wallet that a colleague has just imported would be left out for good with no word. So the console asks again.
- **The browser's own `confirm`.** Enter answers it, and it cannot show a note as text of its own.

## What it does not cover

A save names no version of its register, since the node takes none. The question shows the register's last run, and a colleague's run that arrives after it is followed like any other.

## Testing

A test that clicks "at once" is late on a starved machine, and would then fail for no fault. So the tests stop the page's clock, and move it by hand between the presses.
The test of a run that is saved after W has moved first waited for a real block, which took two minutes. It now has the first comparison made at an earlier block.

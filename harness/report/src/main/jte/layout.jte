@import gg.jte.Content
@param String title
@param Content content
<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>${title}</title>
@template.style()
</head>
<body>
${content}
<footer>
  <h2>How writes are counted</h2>
  <p>A write is <b>acknowledged</b> once its success reply is durable on a majority of the ledger. It is
    <b>present</b> if the new primary has it, and <b>lost</b> if it is acknowledged and absent. Any other absent write
    is <b>indeterminate</b>. An <b>uncovered</b> write has no recorded outcome, so its client may have seen an ack:
    absent ones raise the upper loss bound. <code>lossmeter verify</code> checks these counts against the recordings.</p>
</footer>
</body>
</html>

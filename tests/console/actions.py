"""What a user does in the browser."""


def click_button(page, name):
    page.get_by_role("button", name=name, exact=True).click()


def click_link(page, name):
    page.get_by_role("link", name=name).first.click()


def download_file(page, name):
    with page.expect_download() as download:
        click_link(page, name)
    return download.value.path()


def open_block_form(page, request, action, reason):
    """Fill in the form that rejects or revokes request, without sending it."""
    page.goto(f"requests/{request.id}")
    page.get_by_text(f"{action}…").click()
    page.get_by_label("Reason").fill(reason)


def search_list(page, text):
    page.get_by_label("Search").fill(text)
    with page.expect_navigation():
        click_button(page, "Find")
